package sqlstore

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// killed opens what a kill would leave of a store. Something else has written to the file so much later.
func killed(t *testing.T, s *Store, later time.Duration) *Store {
	dir := t.TempDir()
	path := filepath.Join(dir, filepath.Base(s.Path()))
	info, err := os.Stat(s.Path())
	must(t, err)
	must(t, os.CopyFS(dir, os.DirFS(filepath.Dir(s.Path()))))
	must(t, os.Chtimes(path, time.Time{}, info.ModTime().Add(later)))
	return open(t, Options{}, path)
}

// pagesChecked gives a check the time for one piece.
func pagesChecked(s *Store) int64 {
	ended, end := context.WithCancel(context.Background())
	end()
	_ = s.Verify(ended)
	return s.health.scan.Pages
}

func TestOnlyAnothersWriteHasAKilledStoreChecked(t *testing.T) {
	s := open(t, Options{}, filepath.Join(t.TempDir(), "tablet.db"))
	must(t, s.Verify(t.Context()))
	must(t, s.conn.Exec("PRAGMA wal_autocheckpoint = 100"))
	for i := range 3 {
		must(t, put(s, fmt.Sprint(i), 500_000))
	}
	must(t, put(s, "in the log", 1))
	for _, moment := range []string{"after a checkpoint", "after a start"} {
		s = killed(t, s, 0)
		if pages := pagesChecked(killed(t, s, 0)); pages != 0 {
			t.Errorf("killed %s, the store checks %d pages", moment, pages)
		}
	}
	if pagesChecked(killed(t, s, time.Second)) == 0 {
		t.Error("a file that something else has written to is not checked")
	}
}
