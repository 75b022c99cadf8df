package store

import (
	"encoding/binary"
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/grouplog/grouplog/internal/base/cache"
	"github.com/grouplog/grouplog/internal/format/record"
)

// A record that has been edited is likely to be edited again, and each time its leader would decode it and all its patches.
// So the leader remembers it. Small records lie in blocks of bytes, where keeping one allocates nothing and the collector has
// nothing to follow. The oldest block goes first.

const (
	recordBlockBytes = 32 << 10
	// largestInBlock bounds a record's key and body together.
	largestInBlock = recordBlockBytes / 8
	// An entry has these numbers, its key and its body, and then some room to grow.
	atHash, atTable, atGroup, atVersion, atKeySize, atBodySize, atEntrySize, entryHeader = 0, 8, 16, 24, 32, 34, 36, 38
)

type recordKey struct {
	logKey
	id string
}

// recordAt is what a group held at one version, which stays true for ever.
type recordAt struct {
	record.Record
	version record.Version
}

type recordCache struct {
	large  cache.Cache[recordKey, recordAt]
	limit  int64        // of the large ones, and again of the blocks
	blocks atomic.Int64 // that each part may have now
	parts  [16]recordBlocks
}

// recordBlocks are those of the records whose hashes give one part.
type recordBlocks struct {
	mu     sync.Mutex
	first  uint32   // the number of the oldest block
	blocks [][]byte // oldest first
	places map[uint64]recordPlace
}

type recordPlace struct{ block, offset uint32 }

func newRecordCache(limit int64) *recordCache {
	c := &recordCache{limit: limit, large: cache.New[recordKey](limit, func(r recordAt) int { return 100 + r.Size() })}
	c.scale(1)
	return c
}

func (c *recordCache) scale(share float64) {
	c.large.Scale(share)
	const indexShare = 0.1
	most := max(int(float64(c.limit)*share*(1-indexShare))/len(c.parts)/recordBlockBytes, 1)
	if c.blocks.Swap(int64(most)) > int64(most) {
		c.keepOnly(most)
	}
}

func (c *recordCache) clear() {
	c.large.InvalidateAll()
	c.keepOnly(0)
}

func (c *recordCache) keepOnly(blocks int) {
	for i := range c.parts {
		p := &c.parts[i]
		p.mu.Lock()
		for len(p.blocks) > blocks {
			p.dropOldest()
		}
		p.mu.Unlock()
	}
}

func (c *recordCache) partOf(at recordKey) (_ *recordBlocks, hash uint64) {
	hash = maphash.String(keySeed, at.id) ^ maphash.Comparable(keySeed, at.logKey)
	return &c.parts[hash>>60], hash
}

// getSmall returns the record if it is that of a version from one to another. It lies in buffer, which is returned too.
func (c *recordCache) getSmall(buffer []byte, at recordKey, key record.Key, from, to record.Version) (known recordAt, _ []byte) {
	p, hash := c.partOf(at)
	p.mu.Lock()
	defer p.mu.Unlock()
	e := p.entry(hash)
	if e == nil || number64(e, atTable) != at.table || number64(e, atGroup) != uint64(at.group) {
		return known, buffer
	}
	version, stored := record.Version(number64(e, atVersion)), e[entryHeader:]
	storedKey, body := stored[:number16(e, atKeySize)], stored[number16(e, atKeySize):][:number16(e, atBodySize)]
	if string(storedKey) != string(key) { // it may be at another place
		key = record.Key(storedKey)
	}
	if version < from || version > to || key.ID() != at.id {
		return known, buffer
	}
	buffer = append(buffer[:0], body...)
	return recordAt{record.Record{Key: key, Body: buffer}, version}, buffer
}

func fitsBlock(r record.Record) bool { return len(r.Key)+len(r.Body) <= largestInBlock }

// setSmall copies a record that fits a block.
func (c *recordCache) setSmall(at recordKey, r record.Record, version record.Version) {
	p, hash := c.partOf(at)
	p.mu.Lock()
	defer p.mu.Unlock()
	size := entryHeader + len(r.Key) + len(r.Body)
	e := p.entry(hash)
	if len(e) < size {
		e = p.add(hash, size+size/16+16, int(c.blocks.Load()))
	}
	binary.LittleEndian.PutUint64(e[atTable:], at.table)
	binary.LittleEndian.PutUint64(e[atGroup:], uint64(at.group))
	binary.LittleEndian.PutUint64(e[atVersion:], uint64(version))
	binary.LittleEndian.PutUint16(e[atKeySize:], uint16(len(r.Key)))
	binary.LittleEndian.PutUint16(e[atBodySize:], uint16(len(r.Body)))
	copy(e[entryHeader+copy(e[entryHeader:], r.Key):], r.Body)
}

func number64(entry []byte, at int) uint64 { return binary.LittleEndian.Uint64(entry[at:]) }
func number16(entry []byte, at int) int    { return int(binary.LittleEndian.Uint16(entry[at:])) }

func (p *recordBlocks) entry(hash uint64) []byte {
	place, found := p.places[hash]
	if !found {
		return nil
	}
	e := p.blocks[place.block-p.first][place.offset:]
	return e[:number16(e, atEntrySize)]
}

// add returns a new entry, which takes the place of any other with this hash.
func (p *recordBlocks) add(hash uint64, size, mostBlocks int) []byte {
	if n := len(p.blocks); n == 0 || len(p.blocks[n-1])+size > recordBlockBytes {
		var block []byte
		if n >= mostBlocks {
			block = p.dropOldest()
		}
		p.blocks = append(p.blocks, slices.Grow(block[:0], recordBlockBytes))
	}
	if p.places == nil {
		p.places = map[uint64]recordPlace{}
	}
	last := len(p.blocks) - 1
	offset := len(p.blocks[last])
	p.blocks[last], p.places[hash] = p.blocks[last][:offset+size], recordPlace{p.first + uint32(last), uint32(offset)}
	e := p.blocks[last][offset:]
	binary.LittleEndian.PutUint64(e[atHash:], hash)
	binary.LittleEndian.PutUint16(e[atEntrySize:], uint16(size))
	return e
}

func (p *recordBlocks) dropOldest() (block []byte) {
	block = p.blocks[0]
	for e := block; len(e) > 0; e = e[number16(e, atEntrySize):] {
		if hash := number64(e, atHash); p.places[hash].block == p.first {
			delete(p.places, hash)
		}
	}
	p.blocks[0] = nil
	p.first, p.blocks = p.first+1, p.blocks[1:]
	return block
}
