package files_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/lab/check/hooks"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/server/files"
	"github.com/grouplog/grouplog/internal/server/retention"
)

// Each node's clock is wrong in one run, since any may lead the catalog.
func TestOneWrongClockCollectsNoFileInItsGrace(t *testing.T) {
	t.Parallel()
	const grace = time.Hour // longer than any run
	for wrong := range 3 {
		t.Run(fmt.Sprint(wrong), func(t *testing.T) {
			t.Parallel()
			s := newSite(t, localcluster.Options{Nodes: 3, Binary: localcluster.Binary(t, "testhooks")})
			ana := s.user("ana", "north/*")
			var photos []photo
			for i := range 8 {
				photos = append(photos, newPhoto(10+i))
				ana.upload(photos[i])
			}
			must(t, hooks.Conditions{Skew: 10 * grace}.Impose(s.DataDir(wrong)))
			s.set(files.Settings{Grace: grace})
			// With so short a log, files are collected every three seconds.
			must(t, s.Admin().Call(s.Ctx, http.MethodPut, retention.PolicyPath, retention.Policy{MaxAge: 12 * time.Second, ShardBytes: 1 << 30, EraseWithin: time.Hour}, nil))
			time.Sleep(20 * time.Second)
			for i, p := range photos {
				ana.name("north", fmt.Sprint(i), p)
				ana.wants("", "north", fmt.Sprint(i), p)
			}
		})
	}
}
