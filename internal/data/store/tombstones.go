package store

import (
	"crypto/sha256"
	"maps"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
)

// tombstoneRows starts the rows that say, by table, which ids have been deleted. They stay for good, so they hold only a hash of the id.
// Nothing removes one when its id is used again: a record that exists, or has moved, comes first.
const tombstoneRows = "deleted/"

// idHash stands for an id in a row that outlives its record.
func idHash(id string) string {
	sum := sha256.Sum256([]byte(id))
	return string(sum[:8])
}

// HashedIDs is ids as tombstones are looked up. Preparing them once serves any number of tables.
type HashedIDs struct {
	hashes []string
	ids    map[string]string
}

// HashIDs prepares ids for Tombstones.
func HashIDs(ids ...string) HashedIDs {
	byHash := make(map[string]string, len(ids))
	for _, id := range ids {
		byHash[idHash(id)] = id
	}
	return HashedIDs{slices.Sorted(maps.Keys(byHash)), byHash}
}

// SetTombstone records that a record was deleted. lastImport, which may be empty, identifies the last row that an import gave it.
func (e *Entry) SetTombstone(t record.Table, id string, lastImport []byte) {
	e.set(append(e.shard.rowKey(tombstoneRows).table(t), idHash(id)...), lastImport)
}

// HasTombstones reports whether any of a table's records has been deleted.
func (s *Shard) HasTombstones(t record.Table) (bool, error) {
	first, err := s.namesAfter(s.rowKey(tombstoneRows).table(t), "", 1)
	return len(first) > 0, err
}

// Tombstones returns those of these ids that have one, with a value that is not nil.
func (s *Shard) Tombstones(t record.Table, ids HashedIDs) (map[string][]byte, error) {
	found := map[string][]byte{}
	return found, s.seekSorted(s.rowKey(tombstoneRows).table(t), ids.hashes, func(hash string, value []byte) {
		found[ids.ids[hash]] = append([]byte{}, value...)
	})
}
