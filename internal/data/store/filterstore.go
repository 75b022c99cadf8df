package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/format/record"
)

// A key filter is stored, so that a start need not read every key. A filter that lacked one key would double a record, so:
//
//   - Each checkpoint has, in its one batch, the hashes that have set new bits since the last. Replay adds those of later entries.
//   - It also has the header, which names that checkpoint. So the filter is void if anything has made one without it.
//   - Bits are only ever set, so the words can be written again piece by piece while entries apply. The hashes from before go after that.
//   - A new filter has no header until all its words are written, and a Raft snapshot deletes these rows along with the others.
//
// The database keeps writes in order across a crash.

const (
	wordSize      = 8
	wordsPerPiece = 32 << 10
)

// storedFilter is how much of a filter is in the database. Its shard's mu guards it.
type storedFilter struct {
	whole   bool   // its words have been written, and it has a header
	hashes  int    // stored beside those
	unsaved []byte // the hashes since the checkpoint
}

// dueToStore is true once the stored hashes take as much room as the words.
func (f *keyFilter) dueToStore() bool {
	return !f.passesAll() && (!f.whole || f.hashes >= len(f.words))
}

func (f *keyFilter) header(at saved) []byte {
	b := at.name()
	for _, n := range [...]int64{f.planned, f.size(), f.keys.Load()} {
		b = binary.AppendUvarint(b, uint64(n))
	}
	return b
}

// name tells a checkpoint from the shard's others.
func (s saved) name() []byte { return s.counters.append(binary.AppendUvarint(nil, s.applied)) }

// filterRowsLocked returns the filter's part of a checkpoint.
func (s *Shard) filterRowsLocked(at saved) (rows writes) {
	f := s.filter.Load()
	if f.passesAll() {
		return nil
	}
	if len(f.unsaved) > 0 {
		rows.set(s.key(kindFilterKeys).number(at.applied), f.unsaved)
	}
	if f.whole {
		rows.set(s.key(kindFilterKeys), f.header(at))
	}
	return rows
}

func (s *Shard) filterSavedLocked() {
	if f := s.filter.Load(); f != nil {
		f.hashes, f.unsaved = f.hashes+len(f.unsaved)/wordSize, nil
		if f.dueToStore() {
			loops.Signal(s.store.filterDue)
		}
	}
}

func (s *Shard) disownStoredFilterLocked() error {
	return s.store.db.Delete(s.key(kindFilterKeys), pebble.NoSync)
}

var errFilterReplaced = errors.New("the key filter has been replaced")

// storeFilter writes the filter's words, if they are due.
func (s *Shard) storeFilter(ctx context.Context, rest func()) error {
	if !s.storingFilter.TryLock() { // its holder may be resting
		return nil
	}
	defer s.storingFilter.Unlock()
	s.mu.RLock()
	f, through := s.filter.Load(), s.saved.applied
	if !f.dueToStore() {
		s.mu.RUnlock()
		return nil
	}
	covered := f.hashes
	s.mu.RUnlock()

	pieces, err := s.storeWords(ctx, f, rest)
	var rows writes
	outdated := func(k, _ []byte) error {
		rows.delete(k)
		return nil
	}
	if err == nil {
		err = errors.Join(
			scan(s.store.db, s.key(kindFilterWords).small(pieces), s.key(kindFilterWords).end(), outdated),
			scan(s.store.db, s.key(kindFilterKeys).number(0), s.key(kindFilterKeys).number(through+1), outdated),
		)
	}
	if err == nil {
		err = s.whileInUse(f, func() error {
			rows.set(s.key(kindFilterKeys), f.header(s.saved))
			f.whole, f.hashes = true, f.hashes-covered
			return s.store.write(rows)
		})
	}
	if err == errFilterReplaced {
		return nil
	}
	return err
}

func (s *Shard) storeWords(ctx context.Context, f *keyFilter, rest func()) (pieces uint64, err error) {
	piece := make([]byte, 0, min(wordsPerPiece, len(f.words))*wordSize)
	for words := f.words; len(words) > 0 && err == nil; pieces++ {
		piece = piece[:0]
		for ; len(words) > 0 && len(piece) < cap(piece); words = words[1:] {
			piece = binary.LittleEndian.AppendUint64(piece, words[0].Load())
		}
		err = s.whileInUse(f, func() error { return s.store.db.Set(s.key(kindFilterWords).small(pieces), piece, pebble.NoSync) })
		if err == nil {
			rest()
			err = ctx.Err()
		}
	}
	return pieces, err
}

func (s *Shard) whileInUse(f *keyFilter, write func() error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.filter.Load() != f {
		return errFilterReplaced
	}
	return write()
}

// loadFilter puts the stored filter to use, if it is that of the shard's checkpoint and fits. It comes before any entry is applied.
func (s *Shard) loadFilter(room int64) error {
	var f *keyFilter
	err := seek(s.store.db, s.key(kindFilterKeys), func(header []byte) error {
		rest, current := bytes.CutPrefix(header, s.saved.name())
		r := record.NewScanner(rest)
		if planned, size, keys := int64(r.Uvarint()), int64(r.Uvarint()), int64(r.Uvarint()); current && r.Err() == nil && size <= room {
			f = newKeyFilter(planned, size)
			f.keys.Store(keys)
		}
		return nil
	})
	if f == nil || err != nil {
		return err
	}
	words := f.words
	err = scan(s.store.db, s.key(kindFilterWords), s.key(kindFilterWords).end(), func(_, piece []byte) error {
		for ; len(piece) >= wordSize && len(words) > 0; piece, words = piece[wordSize:], words[1:] {
			words[0].Store(binary.LittleEndian.Uint64(piece))
		}
		return nil
	})
	if err != nil {
		return err
	}
	if len(words) > 0 {
		return fmt.Errorf("its key filter lacks %d words: %w", len(words), record.ErrMalformed)
	}
	hashes := make([]uint64, 0, hashesAtOnce)
	err = scan(s.store.db, s.key(kindFilterKeys).number(0), s.key(kindFilterKeys).end(), func(_, stored []byte) error {
		f.hashes += len(stored) / wordSize
		for len(stored) >= wordSize {
			for hashes = hashes[:0]; len(stored) >= wordSize && len(hashes) < cap(hashes); stored = stored[wordSize:] {
				hashes = append(hashes, binary.LittleEndian.Uint64(stored))
			}
			f.addAll(hashes)
		}
		return nil
	})
	if err == nil {
		f.whole = true
		s.filter.Store(f)
	}
	return err
}
