package store

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2"

	"github.com/grouplog/grouplog/internal/format/record"
)

// saltKey holds the store's salt. It sorts before every shard's rows.
var saltKey = []byte("!salt")

// salt ties each checksum to one place in one store. Sound bytes that lie where others belong then fail it, as those of a file
// that was renamed, or copied from another node.
type salt struct {
	value uint64
	// after is the last segment that release 0.3.0 or an earlier one wrote, whose checksums have no salt.
	after uint32
}

func (s salt) checksum(data []byte, at extent) uint32 {
	var seed uint32
	if at.segment > s.after {
		const odd = 0x9e3779b97f4a7c15 // spreads every bit of the place over the upper half
		seed = uint32((s.value ^ (uint64(at.segment)<<32 | uint64(at.offset))) * odd >> 32)
	}
	return crc32.Update(seed, castagnoli, data)
}

// loadSalt reads the salt, or draws one. No segment may have been written since the start.
func (s *Store) loadSalt() error {
	files := s.segments
	found, err := s.get(saltKey, func(value []byte) error {
		r := record.NewScanner(value)
		files.salt = salt{r.Uvarint(), uint32(r.Uvarint())}
		files.last = max(files.last, files.salt.after)
		return r.Err()
	})
	if found || err != nil {
		return err
	}
	files.salt = salt{rand.Uint64(), files.last}
	value := binary.AppendUvarint(binary.AppendUvarint(nil, files.salt.value), uint64(files.salt.after))
	// An ingestion would make its addresses durable without it.
	return errors.Join(s.db.Set(saltKey, value, pebble.NoSync), s.db.Flush())
}
