package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"sort"

	"github.com/cespare/xxhash/v2"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
)

// A tag is two bytes of the hash of an update's record id. Tags are the log's index by key: a search reads them, and decodes only
// the updates that match. In an entry or a page, a coded block is followed by its updates' tags. Tablets are not sent them.
type tag [2]byte

func tagOf(id string) (t tag) {
	binary.LittleEndian.PutUint16(t[:], uint16(xxhash.Sum64String(id)))
	return t
}

func appendTags(dst []byte, updates []record.Update) []byte {
	for _, u := range updates {
		t := tagOf(u.ID)
		dst = append(dst, t[:]...)
	}
	return dst
}

// stretch is consecutive versions of one group in memory, laid out to be sent with one copy. It only ever grows at its end,
// so a copy of the struct is a view that does not change.
type stretch struct {
	blocks []byte
	tags   []byte
	ends   []versionEnd
	large  []largeBlock // in order; blocks has no bytes for these
	// sole is one more than the id of the model that codes all of its blocks, or else 0. It spares a plan reading them.
	sole uint32
}

// versionEnd is where a version ends in a stretch's blocks and tags.
type versionEnd struct{ block, tags uint32 }

func (s *stretch) size() int { return cap(s.blocks) + cap(s.tags) + 8*cap(s.ends) + 72*len(s.large) }

// end returns where the first n versions end.
func (s *stretch) end(n int) versionEnd {
	if n == 0 {
		return versionEnd{}
	}
	return s.ends[n-1]
}

// noteModel comes before some blocks are added, with what sole would be for them alone.
func (s *stretch) noteModel(sole uint32) {
	if len(s.ends) > 0 && sole != s.sole {
		sole = 0
	}
	s.sole = sole
}

// add adds a version. block is nil if it is large.
func (s *stretch) add(block, tags []byte) {
	if id, coded := modelOf(block); coded {
		s.noteModel(id + 1)
	} else {
		s.noteModel(0)
	}
	if s.ends == nil {
		// Most groups gain a few small versions between checkpoints, and growing by steps would cost three allocations for each.
		room := new(struct {
			blocks [144]byte
			tags   [16]byte
			ends   [4]versionEnd
		})
		s.blocks, s.tags, s.ends = room.blocks[:0], room.tags[:0], room.ends[:0]
	}
	s.blocks, s.tags = append(s.blocks, block...), append(s.tags, tags...)
	s.ends = append(s.ends, versionEnd{uint32(len(s.blocks)), uint32(len(s.tags))})
}

// cutVersion splits off the first version of stored log. Only a coded block has tags.
func cutVersion(stored []byte) (block, tags, rest []byte, _ error) {
	s := record.NewScanner(stored)
	b := wire.NextBlock(&s)
	block = stored[:len(stored)-len(s.Rest())]
	if b.Codec == wire.CodecModel {
		count := uint64(0)
		for updates := b.Updates(); ; count++ {
			if _, ok := updates.Next(); !ok {
				break
			}
		}
		tags = s.Take(count * uint64(len(tag{})))
	}
	if s.Err() != nil {
		return nil, nil, nil, fmt.Errorf("log block: %w", s.Err())
	}
	return block, tags, s.Rest(), nil
}

// parseVersion is cutVersion, with tags for a block of any codec.
func (c *coding) parseVersion(stored []byte) (block, tags, rest []byte, err error) {
	block, tags, rest, err = cutVersion(stored)
	if err == nil && tags == nil {
		err = c.readUncoded(parseBlock(block), func(updates []record.Update) error {
			tags = appendTags(nil, updates)
			return nil
		})
	}
	return block, tags, rest, err
}

// addRun adds a run's versions after one. Blocks of large records are left on disk.
func (s *stretch) addRun(t *Table, r run, after record.Version) (err error) {
	for version, rest := r.from+1, r.stored; len(rest) > 0 && err == nil; version++ {
		var block, tags []byte
		if version <= after {
			_, _, rest, err = cutVersion(rest)
			continue
		}
		block, tags, rest, err = t.parseVersion(rest)
		if len(block) >= largeUpdate*len(tags)/len(tag{}) && err == nil {
			large := largeBlock{group: r.group, version: version, page: r.page, size: uint32(len(block)), place: new(blockPlace)}
			large.model, large.coded = modelOf(block)
			s.large, block = append(s.large, large), nil
		}
		s.add(block, tags)
	}
	return err
}

// addAll adds another stretch's versions.
func (s *stretch) addAll(other *stretch) {
	if len(other.ends) == 0 {
		return
	}
	s.noteModel(other.sole)
	start := s.end(len(s.ends))
	for _, end := range other.ends {
		s.ends = append(s.ends, versionEnd{start.block + end.block, start.tags + end.tags})
	}
	s.blocks, s.tags = append(s.blocks, other.blocks...), append(s.tags, other.tags...)
	s.large = append(s.large, other.large...)
}

func modelOf(block []byte) (id uint32, coded bool) {
	if b := parseBlock(block); b.Codec == wire.CodecModel {
		return b.Updates().Model, true
	}
	return 0, false
}

func parseBlock(block []byte) wire.Block {
	s := record.NewScanner(block)
	return wire.NextBlock(&s)
}

// appendStored appends version number n, counted from 0, as entries and pages hold it.
func (s *stretch) appendStored(dst []byte, n int) []byte {
	from, to := s.end(n), s.ends[n]
	block := s.blocks[from.block:to.block]
	dst = append(dst, block...)
	if parseBlock(block).Codec == wire.CodecModel {
		dst = append(dst, s.tags[from.tags:to.tags]...)
	}
	return dst
}

// span is some of a stretch's versions: those after from, up to to. The stretch's first one follows base.
type span struct {
	*stretch
	base, from, to record.Version
}

// bytes returns the blocks that are in memory, of the versions after from, up to to.
func (s span) bytes(from, to record.Version) []byte {
	if from == to {
		return nil
	}
	start, end := s.end(int(from-s.base)), s.end(int(to-s.base))
	return s.blocks[start.block:end.block:end.block]
}

// onDisk returns the large blocks of the versions after from, up to to.
func (s span) onDisk(from, to record.Version) []largeBlock {
	if from == to || len(s.large) == 0 {
		return nil
	}
	after := func(version record.Version) int {
		return sort.Search(len(s.large), func(i int) bool { return s.large[i].version > version })
	}
	return s.large[after(from):after(to)]
}

// block returns one version's block.
func (s span) block(version record.Version) blockRef {
	if large := s.onDisk(version-1, version); len(large) > 0 {
		return blockRef{large: &large[0]}
	}
	return blockRef{bytes: s.bytes(version-1, version)}
}

// model returns the model of one version's block, if it has one.
func (s span) model(version record.Version) (id uint32, coded bool) {
	if s.sole > 0 {
		return s.sole - 1, true
	}
	return s.block(version).model()
}

// hit is an update whose tag matches.
type hit struct {
	version record.Version
	block   blockRef
	nth     int
}

// search appends the span's updates that have this tag, oldest first.
func (s span) search(hits []hit, t tag) []hit {
	if s.from == s.to {
		return hits
	}
	tags := s.tags[:s.end(int(s.to-s.base)).tags]
	for at := int(s.end(int(s.from - s.base)).tags); ; at++ {
		skipped := bytes.Index(tags[at:], t[:])
		if skipped < 0 {
			return hits
		}
		at += skipped
		if at%len(t) != 0 {
			continue
		}
		n := sort.Search(len(s.ends), func(i int) bool { return int(s.ends[i].tags) > at })
		version := s.base + record.Version(n) + 1
		hits = append(hits, hit{version, s.block(version), (at - int(s.end(n).tags)) / len(t)})
	}
}
