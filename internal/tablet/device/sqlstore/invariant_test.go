package sqlstore

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/grouplog/grouplog/proto/pb"
)

func init() { CheckEveryTransaction = true }

func TestATransactionThatBreaksTheInvariantFails(t *testing.T) {
	t.Parallel()
	s := open(t, Options{}, filepath.Join(t.TempDir(), "store.db"))
	must(t, s.Apply("ana", []Edit{{"north", &pb.Edit{Type: "note", Id: "1", Fields: []*pb.Field{{Name: "n", Value: []byte("1")}}}}}))
	for fault, statement := range map[string]string{
		"hides the record":      "UPDATE stored SET shown = 0",
		"takes the edit off it": "UPDATE stored SET body = x''",
		"shows the edit twice":  "INSERT INTO stored SELECT 'south', type, id, key, layer, shown, tangled, body, with_files FROM stored",
	} {
		if err := s.write(lazy, func(t *tx) { t.exec(statement) }); !errors.Is(err, errInvariant) {
			t.Errorf("a transaction that %s returns %v", fault, err)
		}
	}
}
