//go:build long

package files_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/lab/filesearch"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/server/retention"
)

func (s site) backupHolds(text string) bool {
	dir := s.t.TempDir()
	s.backUp(dir)
	return len(filesearch.InFiles(s.t, dir, map[string][]byte{"the text": []byte(text)})) > 0
}

func TestADeletedRecordsIDLeavesTheRowsOfItsFiles(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"this", "0.3.0"} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			var s site
			upgrade := func() {}
			if release == "this" {
				s = newSite(t, localcluster.Options{Nodes: 1})
			} else {
				s, upgrade = upgrading(t, release, 1)
			}
			const id = "jane.doe@example.com"
			ana, offline, p, plan := s.user("ana"), s.user("offline"), newPhoto(10), newPhoto(10)
			ana.name("north", "a", plan)
			ana.name("north", id, p)
			ana.upload(p)
			ana.upload(plan)
			offline.call(http.MethodGet, "north", id, nil)
			ana.call(http.MethodDelete, "north", id, nil)
			ana.call(http.MethodDelete, "north", "a", nil)
			offline.name("north", "a", plan) // for this the cluster saves since when it has been reading
			upgrade()
			if !s.backupHolds(id) {
				t.Fatal("the id is not found even before its time")
			}
			policy := retention.Policy{MaxAge: time.Second, ShardBytes: 1 << 30, EraseWithin: 20 * time.Second}
			must(t, s.Admin().Call(s.Ctx, http.MethodPut, retention.PolicyPath, policy, nil))
			for deadline := time.Now().Add(2 * time.Minute); s.backupHolds(id); time.Sleep(2 * time.Second) {
				if time.Now().After(deadline) {
					t.Fatal("a new backup still holds the id")
				}
			}

			// The grace goes on, for those who could read the file and for nobody else.
			s.user("stranger").name("north", id, p)
			ana.wants(wire.CodeNotUploaded, "north", id, p)
			offline.name("north", "copy", p)
			ana.wants("", "north", "copy", p)
			ana.wants("", "north", "a", plan)
		})
	}
}

func TestAFileIsCollectedAfterItsRecordsIDHasLeft(t *testing.T) {
	t.Parallel()
	s := newSite(t, localcluster.Options{Nodes: 1})
	const id = "jane.doe@example.com"
	ana, p := s.user("ana"), newPhoto(10)
	ana.name("north", id, p)
	ana.upload(p)
	ana.call(http.MethodDelete, "north", id, nil)
	policy := retention.Policy{MaxAge: time.Second, ShardBytes: 1 << 30, EraseWithin: 20 * time.Second}
	must(t, s.Admin().Call(s.Ctx, http.MethodPut, retention.PolicyPath, policy, nil))
	s.Eventually("the id has left", func() bool {
		time.Sleep(time.Second)
		return !s.backupHolds(id)
	})
	if s.holders(p) == nil {
		t.Fatal("the file has gone within its grace")
	}
	s.set(shortGrace)
	s.Eventually("the file is gone", func() bool { return s.holders(p) == nil })
}
