//go:build long

package files_test

import (
	"bytes"
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/lab/localcluster"
)

func TestStalledRequestToABucketIsRepeated(t *testing.T) {
	t.Parallel()
	s := newSite(t, localcluster.Options{Nodes: 1})
	store := s.objectStore()
	s.set(store.settings("photos"))
	ctx, cancel := context.WithTimeout(s.Ctx, 50*time.Second)
	defer cancel()
	store.setFault(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method != http.MethodPut {
			return false
		}
		store.setFault(nil)
		<-ctx.Done()
		return true
	})
	p, ana := newPhoto(30<<20), s.user("ana") // more than the kernel's buffers take
	ana.name("north", p.Hash, p)
	must(t, ana.client().Files().Upload(ctx, p.File, bytes.NewReader(p.content), nil))
	s.reads(0, p)
}
