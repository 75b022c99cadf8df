package files_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/lab/localcluster"
)

func TestAFileWhoseHoldersARestoredClusterNeverHadCanBeSentAgain(t *testing.T) {
	t.Parallel()
	s := newSite(t, localcluster.Options{Nodes: 3})
	ana, p := s.user("ana"), newPhoto(100_000)
	ana.name("north", "1", p)
	ana.upload(p)
	if !slices.ContainsFunc(s.holders(p), func(node int) bool { return node > 0 }) {
		t.Fatal("only the first node has the photo")
	}
	for _, node := range s.holders(p) {
		must(t, os.Remove(s.path(node, p)))
	}
	b := s.backUp(filepath.Join(t.TempDir(), "backup"))

	ana = newSite(t, localcluster.Options{Nodes: 1, Backup: b}).user("ana")
	moves := ana.client().Files()
	moves.Patience = 20 * time.Second
	must(t, moves.Upload(ana.Ctx, p.File, bytes.NewReader(p.content), nil))
	ana.wants("", "north", "1", p)
}
