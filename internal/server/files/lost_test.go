package files_test

import (
	"bytes"
	"context"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/server/files"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/internal/tablet/transfer"
)

func (p photo) source() transfer.Source {
	return transfer.Source{Table: record.Table{Region: "north", Type: "orders"}, ID: p.Hash, Hash: p.Hash}
}

// isRefused checks the code with which a download ends.
func (u user) isRefused(code string, p photo, patience time.Duration) {
	u.t.Helper()
	moves := u.client().Files()
	moves.Patience = patience
	if err := moves.Download(u.Ctx, p.source(), 0, new(bytes.Buffer), nil); err == nil || wire.RefusalFor(err).Code != code {
		u.t.Errorf("want %q, got %v", code, err)
	}
}

func TestALostObjectIsRefusedForGood(t *testing.T) {
	t.Parallel()
	s := newSite(t, localcluster.Options{Nodes: 1})
	store, ana := s.objectStore(), s.user("ana")
	s.set(store.settings("photos"))
	damaged, missing, sound := ana.attach(300_000), ana.attach(1000), ana.attach(1000)
	store.edit(damaged.Hash, flipped)
	store.edit(missing.Hash, deleted)
	head := func(p photo) int {
		status, _, _ := s.request(http.MethodHead, 0, p, "", "")
		return status
	}
	if head(missing) == http.StatusOK || head(sound) != http.StatusOK {
		t.Errorf("HEAD gets %d for a missing object, and %d for a sound one", head(missing), head(sound))
	}
	ana.isRefused(wire.CodeNotUploaded, damaged, 10*time.Second)
	ana.isRefused(wire.CodeNotUploaded, missing, 10*time.Second)
	if status := head(damaged); status != http.StatusConflict {
		t.Errorf("HEAD gets %d for an object that is known to be damaged", status)
	}

	store.setFault(refusing("/photos/"))
	ana.isRefused(wire.CodeUnavailable, sound, time.Second)
	store.setFault(nil)
	store.edit(damaged.Hash, flipped)
	s.reads(0, damaged)
}

func TestAFileIsLostOnlyOnceEveryHolderHasSaidSo(t *testing.T) {
	t.Parallel()
	s := newSite(t, localcluster.Options{Nodes: 3})
	p := s.user("ana").attach(1000)
	holders := s.holders(p)
	must(t, s.Stop(holders[0]))
	must(t, os.Remove(s.path(holders[1], p)))
	ana := s.user("ana").at(holders[1])
	ana.isRefused(wire.CodeUnavailable, p, 2*time.Second)
	must(t, os.Remove(s.path(holders[0], p)))
	must(t, s.Start(holders[0]))
	ana.isRefused(wire.CodeNotUploaded, p, 20*time.Second)
	ana.upload(p)
	ana.wants("", "north", p.Hash, p)
}

// refusing is a bucket whose keys have been revoked.
func refusing(bucket string) func(http.ResponseWriter, *http.Request) bool {
	return func(w http.ResponseWriter, r *http.Request) bool {
		refused := strings.HasPrefix(r.URL.Path, bucket)
		if refused {
			w.WriteHeader(http.StatusForbidden)
		}
		return refused
	}
}

func TestFilesAreRestoredWhileTheFormerBucketIsSilent(t *testing.T) {
	t.Parallel()
	for name, answersHead := range map[string]bool{"altogether": false, "but for HEAD": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, localcluster.Options{Nodes: 1})
			store, ana := s.objectStore(), s.user("ana")
			s.set(store.settings("old"))
			restored := ana.attach(1000)
			b := s.backUp(filepath.Join(t.TempDir(), "backup"))
			sentAgain := ana.attach(1000)
			store.setFault(func(_ http.ResponseWriter, r *http.Request) bool {
				silent := strings.HasPrefix(r.URL.Path, "/old/") && (!answersHead || r.Method != http.MethodHead)
				if silent {
					<-t.Context().Done()
				}
				return silent
			})
			s.set(store.settings("new"))
			ctx, cancel := context.WithTimeout(s.Ctx, 50*time.Second)
			defer cancel()
			if loaded, err := b.LoadFiles(ctx, s.Admin()); err != nil || loaded.Sent != 1 {
				t.Fatalf("restored %d files: %v", loaded.Sent, err)
			}
			must(t, ana.client().Files().Upload(ctx, sentAgain.File, bytes.NewReader(sentAgain.content), nil))
			s.reads(0, restored)
			s.reads(0, sentAgain)
		})
	}
}

func TestALostFileStaysLostWhenItsFormerBucketIsClosed(t *testing.T) {
	t.Parallel()
	s := newSite(t, localcluster.Options{Nodes: 1})
	store := s.objectStore()
	s.set(store.settings("old"))
	store.edit(s.user("ana").attach(1000).Hash, deleted)
	s.set(store.settings("new"))
	s.awaitFiles(1)
	store.setFault(refusing("/old/"))
	must(t, s.Stop(0))
	must(t, s.Start(0))
	s.awaitFiles(1)
	s.awaitStatus(cluster.Unsettled)
}

func TestAFormerBucketIsAwaitedUntilItIsGivenUp(t *testing.T) {
	t.Parallel()
	s := newSite(t, localcluster.Options{Nodes: 1})
	store, ana := s.objectStore(), s.user("ana")
	s.set(store.settings("old"))
	p := ana.attach(1000)
	store.setFault(refusing("/old/"))
	s.set(store.settings("new"))
	s.awaitStatus(func(status *cluster.Status) string {
		if why := cluster.Unsettled(status); !strings.Contains(why, "--abandon-bucket "+store.url+"/old") {
			return "status does not name the bucket: " + why
		}
		return cluster.Balanced(status) // for which adding and draining a node wait
	})
	ana.isRefused(wire.CodeUnavailable, p, time.Second)

	for _, wrong := range []string{"old", store.url + "/new"} {
		if s.Admin().Call(s.Ctx, http.MethodPut, files.SettingsPath, files.Settings{Abandon: wrong}, nil) == nil {
			t.Errorf("%s was given up", wrong)
		}
	}
	s.set(files.Settings{Abandon: store.url + "/old"})
	s.awaitFiles(1)
	s.awaitStatus(cluster.Unsettled)
	ana.isRefused(wire.CodeNotUploaded, p, 10*time.Second)

	store.setFault(nil)
	s.set(store.settings("old"))
	s.awaitFiles(0)
	s.reads(0, p)
}

func TestASlowFormerBucketGivesUpItsFiles(t *testing.T) {
	t.Parallel()
	s := newSite(t, localcluster.Options{Nodes: 1})
	store := s.objectStore()
	s.set(store.settings("old"))
	p := s.user("ana").attach(1000)
	store.setFault(func(_ http.ResponseWriter, r *http.Request) bool {
		if strings.HasPrefix(r.URL.Path, "/old/") {
			time.Sleep(4 * time.Second)
		}
		return false
	})
	s.set(store.settings("new"))
	s.awaitStatus(cluster.Unsettled)
	store.edit("/old/", deleted)
	s.reads(0, p)
}

func TestAFileThatAReaderIsToldIsLostShowsInStatus(t *testing.T) {
	t.Parallel()
	s := site{devicetest.SiteOf(t, localcluster.ForTest(t, localcluster.Options{Nodes: 1, Shards: 1})), t} // so one pass covers all files
	marker, p := s.user("ana").attach(1000), s.user("ana").attach(1000)
	// The pass that follows a start would find the loss by itself. Once status counts the marker, that pass is over.
	must(t, s.Stop(0))
	must(t, os.Remove(s.path(0, marker)))
	must(t, s.Start(0))
	s.awaitFiles(1)

	must(t, os.Remove(s.path(0, p)))
	s.user("ana").isRefused(wire.CodeNotUploaded, p, 10*time.Second)
	ctx, cancel := context.WithTimeout(s.Ctx, 30*time.Second)
	defer cancel()
	s.Ctx = ctx
	s.awaitFiles(2)
}

// Here the reader's node, the holders and the shard's leader can differ.
func TestAFileThatAReaderIsToldIsLostShowsInStatusOfThreeNodes(t *testing.T) {
	t.Parallel()
	s := newSite(t, localcluster.Options{Nodes: 3})
	ana := s.user("ana")
	p := ana.attach(1000)
	time.Sleep(8 * time.Second) // the passes that follow a start would find the loss by themselves
	s.awaitFiles(0)
	for _, holder := range s.holders(p) {
		must(t, os.Remove(s.path(holder, p)))
	}
	ana.isRefused(wire.CodeNotUploaded, p, 10*time.Second)
	ctx, cancel := context.WithTimeout(s.Ctx, 30*time.Second)
	defer cancel()
	s.Ctx = ctx
	s.awaitFiles(1)
}
