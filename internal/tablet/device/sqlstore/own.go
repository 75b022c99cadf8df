package sqlstore

import (
	"iter"
	"maps"

	"github.com/cespare/xxhash/v2"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// ownSource is where large values of the device's own are kept.
type ownSource struct{ list, one string }

var (
	sentEdits = ownSource{
		"SELECT number FROM edits INDEXED BY edits_by_id WHERE region = ? AND type = ? AND settled = 0 AND upload IS NOT NULL AND size > ?",
		"SELECT edit FROM edit_values WHERE number = ?",
	}
	// A receipt may come between the request that names a value and the part that leaves it out.
	savedEdits = ownSource{"SELECT number FROM edits INDEXED BY edits_by_id WHERE region = ? AND type = ? AND settled = 0 AND position IS NOT NULL AND size > ?", sentEdits.one}
	// An edit may fail after the request has named its value, and another device may have written the same.
	problemEdits = ownSource{"SELECT number FROM problems WHERE region = ? AND type = ? AND length(edit) > ?", "SELECT edit FROM problems WHERE number = ?"}
)

// OwnValues implements device.Store.
func (s *Store) OwnValues(table record.Table) (sums []uint64, err error) {
	err = s.read(func(t *tx) {
		for sum := range t.ownValues(sentEdits, table) {
			sums = append(sums, sum)
			if len(sums) == wire.MaxOwnValues {
				break
			}
		}
	})
	return sums, err
}

// ownValues yields the hash of each large value, with the number of its row.
func (t *tx) ownValues(from ownSource, table record.Table) iter.Seq2[uint64, int64] {
	return func(yield func(uint64, int64) bool) {
		for r := range t.rows(from.list, table, wire.OwnValueBytes) {
			number := r.ColumnInt64(0)
			for _, value := range t.largeValues(from, number) {
				if !yield(xxhash.Sum64(value), number) {
					return
				}
			}
		}
	}
}

func (t *tx) largeValues(from ownSource, number int64) (values [][]byte) {
	var edit pb.Edit
	for r := range t.rows(from.one, number) {
		r.message(0, &edit)
	}
	for _, f := range edit.Fields {
		if len(f.Value) > wire.OwnValueBytes {
			values = append(values, f.Value)
		}
	}
	return values
}

// ownValue returns a function that finds a table's large values by their hashes. It keeps only where they are.
func (t *tx) ownValue(table record.Table) func(sum uint64) []byte {
	rows := map[ownSource]map[uint64]int64{}
	return func(sum uint64) []byte {
		for _, from := range []ownSource{sentEdits, savedEdits, problemEdits} {
			if rows[from] == nil {
				rows[from] = maps.Collect(t.ownValues(from, table))
			}
			for _, value := range t.largeValues(from, rows[from][sum]) {
				if xxhash.Sum64(value) == sum {
					return value
				}
			}
		}
		return nil
	}
}
