package files_test

import (
	"fmt"
	"io"
	"os"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/tablet/transfer"
)

// A reader's repair can meet another reader's, or the leader's pass.
func TestRepairsThatOverlapMakeOneCopy(t *testing.T) {
	t.Parallel()
	s := newSite(t, localcluster.Options{Nodes: 3})
	for i := range 10 {
		p, id, ana := newPhoto(100_000), fmt.Sprint(i), s.user("ana").at(0)
		ana.name("north", id, p)
		ana.upload(p)
		must(t, os.WriteFile(s.path(0, p), make([]byte, p.Size), 0o600))
		source := transfer.Source{Table: record.Table{Region: "north", Type: "orders"}, ID: id, Hash: p.Hash, Recheck: true}
		var readers errgroup.Group
		for node := range s.Size() {
			files := s.user("ana").at(node).client().Files()
			readers.Go(func() error { return files.Download(s.Ctx, source, 0, io.Discard, nil) })
		}
		must(t, readers.Wait())
		if len(s.holders(p)) != 2 {
			t.Errorf("sound copies are on nodes %v", s.holders(p))
		}
	}
}
