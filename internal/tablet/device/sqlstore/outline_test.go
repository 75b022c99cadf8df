package sqlstore

import (
	"path/filepath"
	"testing"

	"github.com/grouplog/grouplog/proto/pb"
)

func TestConversionKeepsOnlyTheOutlinesOfEditsThatReplaceTheirRecords(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "store.db")
	s, n := open(t, Options{}, path), []*pb.Field{{Name: "n", Value: []byte("1")}}
	_, err := s.Enqueue("north", &pb.Edit{Op: pb.Edit_ADD, Type: "note", Id: "1", Fields: n}, &pb.Edit{Op: pb.Edit_PUT, Type: "note", Id: "2"})
	must(t, err)
	must(t, s.write(durable, func(t *tx) {
		t.exec("UPDATE edit_values SET moving = ?", []byte(`{"n":{"Before":7,"After":8,"Number":"41"}}`)) // as release 0.6.0 wrote it
		t.script("PRAGMA user_version = 5")
	}))
	must(t, s.Close())

	must(t, open(t, Options{}, path).read(func(tx *tx) {
		edits := tx.edits("1")
		if len(edits) != 2 || edits[0].outline != nil || len(edits[0].Fields) != 1 {
			t.Errorf("the edits are %+v", edits)
		} else if c := tx.changes(edits[1])["n"]; *c.Before != 7 || *c.After != absent {
			t.Errorf("the put changes %d to %d", *c.Before, *c.After)
		}
	}))
}
