package store

import (
	"fmt"

	"github.com/grouplog/grouplog/internal/format/record"
)

// A group of large records can have hundreds of megabytes of log since its snapshot. So a block whose updates are at least
// this large on average stays on disk: memory holds its tags, and it is read each time that it is wanted.
const largeUpdate = 64 << 10

// largeBlock says where such a block is.
type largeBlock struct {
	group       record.GroupID
	version     record.Version
	page        uint64
	size, model uint32
	coded       bool
	place       *blockPlace
}

// blockRef is blocks in memory, or else one large block.
type blockRef struct {
	bytes []byte
	large *largeBlock
}

// model returns the model of the first block, if it has one.
func (b blockRef) model() (id uint32, coded bool) {
	if b.large != nil {
		return b.large.model, b.large.coded
	}
	return modelOf(b.bytes)
}

// load returns the blocks. It fails with ErrGone if a large one has been deleted.
func (s *Shard) load(t *Table, b blockRef) (block []byte, _ error) {
	if b.large == nil {
		return b.bytes, nil
	}
	r, err := s.run(t, b.large.page, b.large.group)
	if err == nil && (b.large.version <= r.from || b.large.version > r.to) {
		err = ErrGone // a Raft snapshot has brought another replica's pages
	}
	for version := r.from; version < b.large.version && err == nil; version++ {
		block, _, r.stored, err = cutVersion(r.stored)
	}
	if err == nil && len(block) != int(b.large.size) {
		err = fmt.Errorf("version %d of group %d of %s: %w", b.large.version, b.large.group, t.Name, record.ErrMalformed)
	}
	return block, err
}
