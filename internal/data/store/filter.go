package store

import (
	"context"
	"hash/maphash"
	"io"
	"log/slog"
	"math/bits"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/grouplog/grouplog/internal/base/loops"
)

// Most rows that deciding asks for do not exist: the place of a new record, the watermark of a new writer, the imprint of a record
// that was never imported. The database would search each of its levels to say so. A Bloom filter of each shard's keys says it with
// one read of memory. Followers keep one too, since a leader's loss comes without warning.
//
// A filter is not stored. It is filled in the background after a start, and again when its keys have doubled. Until the first is
// ready, every lookup goes to the database.

const (
	// With five keys in a word, about one absent key in a hundred passes the filter. With ten it is one in twelve.
	keysPerWord   = 5
	minFilterKeys = 4096
	// All filters together take at most this part of the store's memory.
	filterShare = 16
	// Filling reads so many keys at a time, and in the background then rests, so that it takes about a quarter of a core.
	filledAtOnce = 32 << 10
	fillingRest  = 8 * time.Millisecond
)

var filteredKinds = [...]byte{kindPlace, kindOther, kindReceipt}

func isFiltered(kind byte) bool { return slices.Contains(filteredKinds[:], kind) }

// keyFilter is a blocked Bloom filter: each key sets five bits of one word.
type keyFilter struct {
	words   []atomic.Uint64 // none if there was no memory for them, and then every key passes
	planned int64           // keys
	keys    atomic.Int64    // about as many as it has
}

var keySeed = maphash.MakeSeed()

func (f *keyFilter) bitsOf(k []byte) (word *atomic.Uint64, mask uint64) {
	h := maphash.Bytes(keySeed, k)
	n, _ := bits.Mul64(h, uint64(len(f.words)))
	return &f.words[n], 1<<(h&63) | 1<<(h>>6&63) | 1<<(h>>12&63) | 1<<(h>>18&63) | 1<<(h>>24&63)
}

// passes is false only if the key has never been added. A nil filter passes all.
func (f *keyFilter) passes(k []byte) bool {
	if f == nil || len(f.words) == 0 {
		return true
	}
	word, mask := f.bitsOf(k)
	return word.Load()&mask == mask
}

// add reports whether the key is surely new.
func (f *keyFilter) add(k []byte) bool {
	if f == nil || len(f.words) == 0 {
		return false
	}
	word, mask := f.bitsOf(k)
	return word.Or(mask)&mask != mask
}

func (f *keyFilter) overfull() bool { return f.keys.Load() > 2*f.planned }

// mayHave is false only if the shard has no row with this key.
func (s *Shard) mayHave(k key) bool { return !isFiltered(k[0]) || s.filter.Load().passes(k) }

// addToFiltersLocked comes before the key's row is stored.
func (s *Shard) addToFiltersLocked(k key) {
	for _, f := range [...]*keyFilter{s.filter.Load(), s.nextFilter} {
		if f.add(k) && f.keys.Add(1) == 2*f.planned+1 {
			loops.Signal(s.store.filterDue)
		}
	}
}

// dropFiltersLocked comes before rows are stored in any other way.
func (s *Shard) dropFiltersLocked() {
	s.filter.Store(nil)
	s.nextFilter = nil
	loops.Signal(s.store.filterDue)
}

func (s *Store) fillFiltersInBackground(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.filterDue:
		}
		if err := s.fillFilters(ctx, fillingRest); err != nil && ctx.Err() == nil {
			slog.Error("reading the stored keys failed, so some lookups will be slower", "cause", err)
		}
	}
}

// fillFilters gives a new filter to each shard that has none, or has outgrown it.
func (s *Store) fillFilters(ctx context.Context, rest time.Duration) error {
	for _, shard := range s.allShards() {
		for {
			next, err := shard.beginFilter()
			if next != nil {
				err = shard.fillFilter(ctx, next, rest)
				shard.endFilter(next, err == nil)
			}
			if err != nil {
				return err
			}
			if next == nil {
				break
			}
		}
	}
	return nil
}

// beginFilter returns an empty filter that gets every key written from now on, or nil if none is due.
func (s *Shard) beginFilter() (_ *keyFilter, err error) {
	var keys int64
	switch old := s.filter.Load(); {
	case old == nil:
		keys, err = s.estimateKeys()
	case old.overfull():
		keys = old.keys.Load()
	default:
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	next, room := &keyFilter{planned: max(keys, minFilterKeys)}, s.store.options.Memory/filterShare/8
	for _, other := range s.store.allShards() {
		if f := other.filter.Load(); f != nil && other != s {
			room -= int64(len(f.words))
		}
	}
	if words := next.planned / keysPerWord; room >= words/2 {
		next.words = make([]atomic.Uint64, min(words, room))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.nextFilter != nil {
		return nil, nil
	}
	s.nextFilter = next
	return next, nil
}

// estimateKeys counts the shard's share of the keys in the database's files. If that is far too few, the filter is filled twice.
func (s *Shard) estimateKeys() (keys int64, _ error) {
	for _, kind := range filteredKinds {
		all := s.key(kind)
		levels, err := s.store.db.SSTables(pebble.WithProperties(), pebble.WithKeyRangeFilter(all, all.end()), pebble.WithApproximateSpanBytes())
		if err != nil {
			return 0, err
		}
		for _, file := range slices.Concat(levels...) {
			keys += int64(float64(file.Properties.NumEntries) * min(float64(file.ApproximateSpanBytes)/float64(file.Properties.DataSize+1), 1))
		}
	}
	return keys, nil
}

// fillFilter adds the stored keys.
func (s *Shard) fillFilter(ctx context.Context, f *keyFilter, rest time.Duration) (err error) {
	for i := 0; i < len(filteredKinds) && len(f.words) > 0 && err == nil; i++ {
		err = s.addStoredKeys(ctx, f, s.key(filteredKinds[i]), rest)
	}
	return err
}

// endFilter puts a filled filter to use, unless a Raft snapshot has replaced the rows meanwhile.
func (s *Shard) endFilter(f *keyFilter, filled bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.nextFilter != f {
		return
	}
	s.nextFilter = nil
	if filled {
		s.filter.Store(f)
	}
}

func (s *Shard) addStoredKeys(ctx context.Context, f *keyFilter, all key, rest time.Duration) error {
	for from := all; ; {
		low, count := from, int64(0)
		from = nil
		err := scan(s.store.db, low, all.end(), func(k, _ []byte) error {
			if count == filledAtOnce {
				from = slices.Clone(k)
				return io.EOF
			}
			f.add(k)
			count++
			return nil
		})
		f.keys.Add(count)
		if err != nil || from == nil {
			return err
		}
		if !loops.Sleep(ctx, rest) {
			return ctx.Err()
		}
	}
}
