package store

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/grouplog/grouplog/internal/base/loops"
)

// Most rows that deciding asks for do not exist: the place of a new record, the watermark of a new writer, the imprint of a record
// that was never imported. The database would search each of its levels to say so. A Bloom filter of each shard's keys says it with
// one read of memory. Followers keep one too, since a leader's loss comes without warning.

// Only entries add rows of these kinds.
var filteredKinds = [...]byte{kindPlace, kindOther, kindReceipt}

func isFiltered(kind byte) bool { return slices.Contains(filteredKinds[:], kind) }

// keyFilter is a blocked Bloom filter: each key sets five bits of one word.
type keyFilter struct {
	words []atomic.Uint64 // none if there was no memory for them, and then every key passes
	// A key cannot leave a Bloom filter, and the records that were just deleted are among the likeliest to be named again.
	// So these are the hashes of some places that have been deleted since, each in the slot that it gives.
	deleted []atomic.Uint64
	planned int64        // keys
	keys    atomic.Int64 // about as many as it has
	found   int64        // in the database, when it was filled
	storedFilter
}

func newKeyFilter(planned, size int64) *keyFilter {
	all := make([]atomic.Uint64, size)
	slots := len(all) / (wordsPerDeleted + 1)
	return &keyFilter{planned: planned, deleted: all[:slots], words: all[slots:]}
}

// size counts its words and slots.
func (f *keyFilter) size() int64 {
	if f == nil {
		return 0
	}
	return int64(len(f.words) + len(f.deleted))
}

var keySeed = maphash.MakeSeed()

func (f *keyFilter) bitsOf(h uint64) (word *atomic.Uint64, mask uint64) {
	n, _ := bits.Mul64(h, uint64(len(f.words)))
	return &f.words[n], 1<<(h&63) | 1<<(h>>6&63) | 1<<(h>>12&63) | 1<<(h>>18&63) | 1<<(h>>24&63)
}

// hashKey chooses a key's bits, and is part of the stored format. Keys that share it only cost a lookup.
func hashKey(k []byte) uint64 { return xxhash.Sum64(k) }

// slotOf returns the slot that says that a key is deleted, and what it then holds, which is never zero. Keys that shared this hash
// would hide each other, so it has a secret seed.
func (f *keyFilter) slotOf(k []byte) (_ *atomic.Uint64, h uint64) {
	h = maphash.Bytes(keySeed, k) | 1<<63
	return &f.deleted[h%uint64(len(f.deleted))], h
}

func (f *keyFilter) passesAll() bool { return f == nil || len(f.words) == 0 }

// passes is false only if the key has never been added, or has been removed since.
func (f *keyFilter) passes(k []byte) bool {
	if f.passesAll() {
		return true
	}
	if word, mask := f.bitsOf(hashKey(k)); word.Load()&mask != mask {
		return false
	}
	slot, h := f.slotOf(k)
	return slot.Load() != h
}

// add takes a key with its hashKey, and reports whether any bit was new.
func (f *keyFilter) add(k []byte, hash uint64) bool {
	if f.passesAll() {
		return false
	}
	if word, mask := f.bitsOf(hash); word.Or(mask)&mask != mask {
		return true
	}
	slot, h := f.slotOf(k)
	slot.CompareAndSwap(h, 0)
	return false
}

// addAll adds keys by their hashes, to a filter that is not in use yet.
func (f *keyFilter) addAll(hashes []uint64) {
	// Atomic writes wait for memory one after another, while these reads wait together.
	for _, h := range hashes {
		word, _ := f.bitsOf(h)
		word.Load()
	}
	for _, h := range hashes {
		word, mask := f.bitsOf(h)
		word.Or(mask)
	}
}

// remove comes after the key's row has been deleted. It notes only a key whose bits are set, since add looks for no other.
func (f *keyFilter) remove(k []byte) {
	if !f.passesAll() && f.passes(k) {
		slot, h := f.slotOf(k)
		slot.Store(h)
	}
}

func (f *keyFilter) overfull() bool { return f.keys.Load() > 2*f.planned }

// mayHave is false only if the shard has no row with this key.
func (s *Shard) mayHave(k key) bool { return !isFiltered(k[0]) || s.filter.Load().passes(k) }

// filterRowLocked comes before a row is stored. It keeps a list of a few places that the rows so far leave deleted.
func (s *Shard) filterRowLocked(k key, value []byte, deleted *[]key) {
	const mostListed = 64
	if value == nil {
		if k[0] == kindPlace && len(*deleted) < mostListed {
			*deleted = append(*deleted, k)
		}
		return
	}
	*deleted = slices.DeleteFunc(*deleted, func(other key) bool { return bytes.Equal(k, other) })
	hash := hashKey(k)
	for _, f := range [...]*keyFilter{s.filter.Load(), s.nextFilter} {
		if !f.add(k, hash) {
			continue
		}
		if f.keys.Add(1) == 2*f.planned+1 {
			loops.Signal(s.store.filterDue)
		}
		if f != s.nextFilter {
			f.unsaved = binary.LittleEndian.AppendUint64(f.unsaved, hash)
			s.countUnsaved(wordSize)
		}
	}
}

// dropFiltersLocked comes before rows are stored in any other way.
func (s *Shard) dropFiltersLocked() {
	s.filter.Store(nil)
	s.nextFilter = nil
	loops.Signal(s.store.filterDue)
}
