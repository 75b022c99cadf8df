package sqlstore

import (
	"path/filepath"
	"testing"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestAPutThatFormat4DraftedLosesItsRespelledFields(t *testing.T) {
	t.Parallel()
	s := open(t, Options{}, filepath.Join(t.TempDir(), "store.db"))
	for _, price := range []string{"19.90", "19.9"} {
		must(t, s.Apply("ana", []Edit{{"north", &pb.Edit{Type: "note", Id: "1", SeenHash: new(uint64(0)), Fields: []*pb.Field{{Name: "price", Value: []byte(price)}}}}}))
	}
	must(t, s.write(lazy, func(t *tx) {
		put := t.edits("number = 2")[0]
		put.Fields = []*pb.Field{{Name: "price", Value: []byte("19.9"), Seen: new(fingerprintOf(put.asked.Fields[0]))}}
		t.rewrite(put)
		t.exec("UPDATE stored SET body = ?", record.MakeBody(put.Fields))
		t.script("PRAGMA user_version = 4")
	}))
	must(t, s.Close())
	must(t, open(t, Options{}, s.Path()).read(func(tx *tx) {
		if put := tx.edits("number = 2")[0]; len(put.Fields) > 0 {
			t.Errorf("it would send %v", put.Fields)
		}
	}))
}
