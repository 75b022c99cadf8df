package store

import (
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
)

// imprintRows starts the rows that remember, by table and id, what an import last gave a record. One outlives its record until
// a sweep leaves only the tombstone.
const imprintRows = "import/"

// SetImprint remembers an import of a record.
func (e *Entry) SetImprint(t record.Table, id string, imprint []byte) {
	e.set(append(e.shard.rowKey(imprintRows).table(t), id...), imprint)
}

// DeleteImprint forgets a record's imports.
func (e *Entry) DeleteImprint(t record.Table, id string) {
	e.delete(append(e.shard.rowKey(imprintRows).table(t), id...))
}

// Imprints returns those of these ids that have one. It sorts the ids.
func (s *Shard) Imprints(t record.Table, ids []string) (map[string][]byte, error) {
	slices.Sort(ids)
	found := map[string][]byte{}
	return found, s.seekSorted(s.rowKey(imprintRows).table(t), ids, func(id string, value []byte) { found[id] = slices.Clone(value) })
}

// ImportedIDs returns, in order, the first ids above one that have an imprint.
func (s *Shard) ImportedIDs(t record.Table, after string, limit int) ([]string, error) {
	return s.namesAfter(s.rowKey(imprintRows).table(t), after, limit)
}
