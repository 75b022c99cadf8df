package store

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
)

// The manifest has the first and the last key of each file. Here that is a record's id.
func TestErasureLeavesNoDeletedKeyInAManifest(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	options := Options{Dir: t.TempDir(), Memory: 16 << 20}
	s, err := Open(options)
	check(err)
	id := []byte("somebody@example.org")
	gone, kept := append([]byte{kindPlace, 0, 9}, id...), []byte{kindPlace, 0, 8}
	holders := func() (names []string) {
		paths, err := filepath.Glob(filepath.Join(options.Dir, "MANIFEST-*"))
		check(err)
		for _, path := range paths {
			if content, _ := os.ReadFile(path); bytes.Contains(content, id) { // it may have been deleted meanwhile
				names = append(names, filepath.Base(path))
			}
		}
		return names
	}
	check(errors.Join(s.db.Set(gone, nil, pebble.NoSync), s.db.Set(kept, []byte("kept"), pebble.NoSync), s.db.Flush()))
	if len(holders()) == 0 {
		t.Fatal("the id is not found even before it is deleted")
	}
	check(s.db.Delete(gone, pebble.NoSync))
	check(errors.Join(s.Erase(t.Context()), s.Erase(t.Context())))
	if names := holders(); len(names) > 0 {
		t.Errorf("the id is still in %v", names)
	}

	check(s.Close())
	s, err = Open(options)
	check(err)
	defer s.Close() //nolint:errcheck // it has only been read
	if found, err := s.get(kept, func([]byte) error { return nil }); !found {
		t.Errorf("the store has lost a row: %v", err)
	}
}
