package store

import (
	"crypto/sha256"
	"maps"
	"slices"
	"sync"

	"github.com/grouplog/grouplog/internal/format/record"
)

// tombstoneRows starts the rows that say, by table, which ids have been deleted. They stay for good, so they hold only a hash of the id.
// Nothing removes one when its id is used again: a record that exists, or has moved, comes first.
const tombstoneRows = "deleted/"

// IDHash stands for an id in a row that outlives its record.
func IDHash(id string) string {
	sum := sha256.Sum256([]byte(id))
	return string(sum[:8])
}

// HashedIDs is ids as tombstones are looked up. They are hashed at most once, for any number of tables.
type HashedIDs func() (sorted []string, ids map[string]string)

// HashIDs prepares ids for Tombstones.
func HashIDs(ids ...string) HashedIDs {
	return sync.OnceValues(func() ([]string, map[string]string) {
		byHash := make(map[string]string, len(ids))
		for _, id := range ids {
			byHash[IDHash(id)] = id
		}
		return slices.Sorted(maps.Keys(byHash)), byHash
	})
}

// SetTombstone records that a record was deleted. lastImport, which may be empty, identifies the last row that an import gave it.
func (e *Entry) SetTombstone(t record.Table, id string, lastImport []byte) {
	e.set(append(e.shard.rowKey(tombstoneRows).table(t), IDHash(id)...), lastImport)
}

// Tombstones returns those of these ids that have one, with a value that is not nil.
func (s *Shard) Tombstones(t record.Table, hashed HashedIDs) (map[string][]byte, error) {
	found, table := map[string][]byte{}, s.rowKey(tombstoneRows).table(t)
	if first, err := s.namesAfter(table, "", 1); len(first) == 0 {
		return found, err
	}
	hashes, ids := hashed()
	return found, s.seekSorted(table, hashes, func(hash string, value []byte) { found[ids[hash]] = append([]byte{}, value...) })
}
