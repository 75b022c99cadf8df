package sqlstore

import (
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/grouplog/grouplog/internal/lab/longtest"
	"github.com/grouplog/grouplog/internal/tablet/device/dbfile"
	"github.com/grouplog/grouplog/proto/pb"
)

// SQLite has less memory by default on 32-bit processors, so .ci/run repeats this test as one.
func TestUploadsOfTheLargestRecordsFitInMemory(t *testing.T) {
	s, err := Open(filepath.Join(t.TempDir(), "tablet.db"))
	if err != nil {
		t.Fatal(err)
	}
	photo := make([]byte, 4<<20-1000)
	_, _ = rand.Read(photo)
	for upload := range 2 {
		var edits []Edit
		for i := range 3 {
			edits = append(edits, Edit{"north", &pb.Edit{Type: "photo", Id: fmt.Sprint(upload, i), Fields: []*pb.Field{{Name: "jpeg", Value: photo, Kind: pb.Field_BYTES}}}})
		}
		err = errors.Join(err, s.Apply("ana", edits))
	}
	if err := errors.Join(err, s.Close()); err != nil {
		t.Fatal(err)
	}
}

func storeWith(t *testing.T, records, size int) *Store {
	s, err := Open(filepath.Join(t.TempDir(), "tablet.db"))
	for i := 0; i < records && err == nil; i++ {
		fields := []*pb.Field{{Name: "n", Value: fmt.Append(nil, -i)}, {Name: "jpeg", Value: make([]byte, size), Kind: pb.Field_BYTES}}
		_, err = s.Enqueue("north", &pb.Edit{Type: "photo", Id: fmt.Sprint(i), Fields: fields})
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := s.Close(); err != nil {
			t.Error(err)
		}
	})
	return s
}

func countRows(t *testing.T, s *Store, query string) (n int, _ error) {
	rows, err := s.Query(t.Context(), query)
	if err != nil {
		return 0, err
	}
	defer rows.Close()
	for rows.Next() {
		n++
	}
	return n, rows.Err()
}

func TestQueriesOfLargeRecordsGiveRowsOrAnError(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const records = 150
	s := storeWith(t, records, 1<<20)
	n, err := countRows(t, s, "SELECT fields FROM records ORDER BY field(fields, 'n')")
	if sorted := n == records && err == nil; !sorted && (wide == 1 || !errors.Is(err, dbfile.ErrPanicked)) {
		t.Errorf("%d rows, %v", n, err)
	}
	if _, err := countRows(t, s, "SELECT length(zeroblob(9e8) || 'a'), length(zeroblob(9e8) || 'b')"); !errors.Is(err, dbfile.ErrPanicked) {
		t.Errorf("a query beyond any connection's memory: %v", err)
	}
	if n, err := countRows(t, s, "SELECT id FROM records ORDER BY field(fields, 'n')"); n != records || err != nil {
		t.Errorf("afterwards: %d rows, %v", n, err)
	}
}

func TestOpenQueriesAreRefusedAtTheLimit(t *testing.T) {
	t.Parallel()
	s := storeWith(t, 1, 1)
	for i := range maxReaders + 1 {
		rows, err := s.Query(t.Context(), "SELECT id FROM records") //nolint:rowserrcheck,sqlclosecheck // closing the store ends them
		if (err == nil) != (i < maxReaders) || err == nil && !rows.Next() {
			t.Fatalf("query %d: %v", i+1, err)
		}
	}
}
