package store

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/grouplog/grouplog/internal/base/loops"
)

// A filter is filled in the background if none is stored, and again when its keys have doubled. Until the first is ready, every lookup
// goes to the database.

const (
	// With five keys in a word, about one absent key in a hundred passes the filter. With ten it is one in twelve.
	keysPerWord     = 5
	wordsPerDeleted = 8
	minFilterKeys   = 4096
	hashesAtOnce    = 256
	// All filters together take at most this part of the store's memory.
	filterShare = 16
	// Filling reads so many keys at a time. In the background it then rests, and longer for each entry that has come meanwhile.
	// So it takes a third of an idle node's core, and a hundredth once there are some 100 entries a second.
	filledAtOnce                         = 32 << 10
	leastRest, restPerEntry, longestRest = 8 * time.Millisecond, 10 * time.Millisecond, time.Second
)

func (s *Store) fillFiltersInBackground(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.filterDue:
		}
		entries := s.entries.Load()
		rest := func() {
			before := entries
			entries = s.entries.Load()
			loops.Sleep(ctx, min(leastRest+time.Duration(entries-before)*restPerEntry, longestRest))
		}
		if err := s.fillFilters(ctx, rest); err != nil && ctx.Err() == nil {
			slog.Error("reading the stored keys failed, so some lookups will be slower", "cause", err)
		}
	}
}

// fillFilters gives a new filter to each shard that has none, or has outgrown it, and stores those that are due.
func (s *Store) fillFilters(ctx context.Context, rest func()) error {
	for _, shard := range s.allShards() {
		for {
			next, err := shard.beginFilter()
			if next != nil {
				err = shard.fillFilter(ctx, next, rest)
				err = errors.Join(err, shard.endFilter(next, err == nil))
			}
			if err != nil {
				return err
			}
			if next == nil {
				break
			}
		}
		if err := shard.storeFilter(ctx, rest); err != nil {
			return err
		}
	}
	return nil
}

// beginFilter returns an empty filter that gets every key written from now on, or nil if none is due.
func (s *Shard) beginFilter() (*keyFilter, error) {
	old := s.filter.Load()
	if old != nil && !old.overfull() {
		return nil, nil
	}
	// The old filter's own count will not do, since it includes the keys that have been deleted.
	planned, err := s.estimateKeys()
	if err != nil {
		return nil, err
	}
	planned = max(planned, minFilterKeys)
	if old != nil {
		planned = max(planned, old.found)
	}
	var size int64
	if words, room := planned/keysPerWord, s.filterRoom(s.store.allShards()); room >= words/2 {
		size = min(words+words/wordsPerDeleted, room)
	}
	next := newKeyFilter(planned, size)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.nextFilter != nil {
		return nil, nil
	}
	s.nextFilter = next
	return next, nil
}

// filterRoom returns the size that the other shards' filters leave for this one's.
func (s *Shard) filterRoom(shards []*Shard) int64 {
	room := s.store.options.Memory / filterShare / wordSize
	for _, other := range shards {
		if other != s {
			room -= other.filter.Load().size()
		}
	}
	return room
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
func (s *Shard) fillFilter(ctx context.Context, f *keyFilter, rest func()) (err error) {
	for i := 0; i < len(filteredKinds) && len(f.words) > 0 && err == nil; i++ {
		err = s.addStoredKeys(ctx, f, s.key(filteredKinds[i]), rest)
	}
	return err
}

// endFilter puts a filled filter to use, unless a Raft snapshot has replaced the rows meanwhile.
func (s *Shard) endFilter(f *keyFilter, filled bool) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.nextFilter != f {
		return nil
	}
	s.nextFilter = nil
	if !filled {
		return nil
	}
	if err := s.disownStoredFilterLocked(); err != nil {
		return err
	}
	f.found = f.keys.Load()
	s.filter.Store(f)
	return nil
}

func (s *Shard) addStoredKeys(ctx context.Context, f *keyFilter, all key, rest func()) error {
	hashes := make([]uint64, 0, hashesAtOnce)
	for from := all; ctx.Err() == nil; rest() {
		low, count := from, int64(0)
		from = nil
		err := scan(s.store.db, low, all.end(), func(k, _ []byte) error {
			if count == filledAtOnce {
				from = slices.Clone(k)
				return io.EOF
			}
			if len(hashes) == cap(hashes) {
				f.addAll(hashes)
				hashes = hashes[:0]
			}
			hashes, count = append(hashes, hashKey(k)), count+1
			return nil
		})
		f.keys.Add(count)
		if err != nil || from == nil {
			f.addAll(hashes)
			return err
		}
	}
	return ctx.Err()
}
