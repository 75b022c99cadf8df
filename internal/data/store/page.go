package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"github.com/grouplog/grouplog/internal/format/record"
)

const (
	pageBytes = 64 << 10
	// A group has a row of the skip index, which names one of its pages, at least this often, so that old versions are found without a walk from the head.
	skipIndexVersions = 64
)

// page is a piece of a table's log: what several of its groups gained between two checkpoints, as runs. A table's groups are read
// together, so one read serves them all, and a row per page costs the database a fraction of a row per version.
type page struct {
	number uint64
	runs   []byte
}

// run is consecutive versions of one group. In a page it is these numbers as varints and then the versions as a string.
type run struct {
	group    record.GroupID
	previous uint64         // the page with the group's run before this one
	from, to record.Version // it holds the versions after from, up to to
	offset   uint64         // the size of the group's log at from
	stored   []byte

	page   uint64   // that it was read from
	parsed *stretch // in place of stored, if that was large
}

func readRun(s *record.Scanner) run {
	return run{group: record.GroupID(s.Uvarint()), previous: s.Uvarint(), from: record.Version(s.Uvarint()), to: record.Version(s.Uvarint()), offset: s.Uvarint(), stored: s.Bytes()}
}

func (r run) append(dst []byte) []byte {
	for _, number := range [...]uint64{uint64(r.group), r.previous, uint64(r.from), uint64(r.to), r.offset} {
		dst = binary.AppendUvarint(dst, number)
	}
	return record.AppendBytes(dst, r.stored)
}

func (r run) inSkipIndex() bool { return r.from/skipIndexVersions != r.to/skipIndexVersions }

// run returns a group's run in a page.
func (s *Shard) run(t *Table, number uint64, group record.GroupID) (run, error) {
	held := new(atomic.Pointer[page])
	if t.inHand != nil {
		held = &t.inHand.pages[number%uint64(len(t.inHand.pages))]
	}
	p := held.Load()
	if p == nil || p.number != number {
		runs, err := s.readPage(t, number)
		if err != nil {
			return run{}, fmt.Errorf("log page %d of %s: %w", number, t.Name, err)
		}
		p = &page{number, runs}
		if len(runs) <= 2*pageBytes { // a larger one is mostly one group's
			held.Store(p)
		}
	}
	for rest := record.NewScanner(p.runs); rest.More(); {
		if r := readRun(&rest); r.group == group {
			r.page = number
			return r, rest.Err()
		}
	}
	return run{}, ErrGone // a Raft snapshot has brought another replica's pages
}

func (s *Shard) pageAddress(k key) (at extent, found bool, err error) {
	found, err = s.store.get(k, func(value []byte) error {
		at = parseExtent(value)
		return nil
	})
	return at, found, err
}

// pageAddresses are those of some consecutive pages of a table. One that had no row is zero. They never change.
type pageAddresses struct {
	// moves is the shard's pageMoves before they were read. An outdated address could bring trimmed log back into the cache.
	moves uint64
	first uint64
	at    [32]extent
}

func (a *pageAddresses) covers(number uint64) bool {
	return a != nil && number-a.first < uint64(len(a.at))
}

// likelyAddress returns where a page was a moment ago, or zero. Readers walk back through a log of many small pages,
// so their addresses are read together, and the table keeps the last that were read.
func (s *Shard) likelyAddress(t *Table, number uint64) (extent, error) {
	known, moves := t.addresses.Load(), s.pageMoves.Load()
	if !known.covers(number) || known.moves != moves || known.at[number-known.first] == (extent{}) {
		known = &pageAddresses{moves: moves}
		known.first = number - min(number, uint64(len(known.at)*3/4))
		all := slices.Clip(s.key(kindPageAddress).table(t.Name))
		err := scan(s.store.db, all.number(known.first), all.number(known.first+uint64(len(known.at))), func(k, value []byte) error {
			known.at[lastNumber(k)-known.first] = parseExtent(value)
			return nil
		})
		if err != nil {
			return extent{}, err
		}
		t.addresses.Store(known)
	}
	return known.at[number-known.first], nil
}

// noteAddress spares the table's readers the lookup of a page that has just been written.
func (t *Table) noteAddress(number uint64, at extent) {
	if known := t.addresses.Load(); known.covers(number) {
		more := *known
		more.at[number-more.first] = at
		t.addresses.Store(&more)
	}
}

func (s *Shard) readPage(t *Table, number uint64) ([]byte, error) {
	at, err := s.likelyAddress(t, number)
	for err == nil {
		if at != (extent{}) {
			s.Metrics().logBytesRead.Add(float64(at.size))
			if runs, err := s.store.segments.get(nil, at); s.outdated(t) {
				return nil, ErrGone
			} else if !errors.Is(err, ErrGone) {
				return runs, err
			}
		}
		tried, found := at, false // it may just have been moved
		at, found, err = s.pageAddress(s.key(kindPageAddress).table(t.Name).number(number))
		if err == nil && (!found || at == tried) {
			err = ErrGone
		}
	}
	return nil, err
}

// pageWriter moves groups' recent versions into a table's next pages.
type pageWriter struct {
	shard     *Shard
	table     *Table
	rows      *writes
	held      pins
	open, run []byte
}

// add takes g's recent versions, and changes g to say where they are. Groups must come in order of number.
func (w *pageWriter) add(g *Group) error {
	base, offset := g.paged(), g.LogBytes-uint64(len(g.recent.blocks))
	for n := 0; n < len(g.recent.ends); {
		r := run{group: g.ID, previous: g.page, from: base + record.Version(n), offset: offset + uint64(g.recent.end(n).block), stored: w.run[:0]}
		for ; n < len(g.recent.ends) && len(w.open)+len(r.stored) < pageBytes; n++ {
			r.stored = g.recent.appendStored(r.stored, n)
		}
		r.to, g.page = base+record.Version(n), w.table.lastPage+1
		w.open, w.run = r.append(w.open), r.stored
		if r.inSkipIndex() {
			w.rows.set(w.shard.groupKey(kindSkipIndex, w.table.Name, g.ID).number(uint64(r.to)), binary.AppendUvarint(nil, g.page))
		}
		if len(w.open) >= pageBytes {
			if err := w.end(); err != nil {
				return err
			}
		}
	}
	g.recent = stretch{}
	return nil
}

func (w *pageWriter) end() error {
	if len(w.open) == 0 {
		return nil
	}
	at, err := w.shard.store.segments.write(pageStream, w.open, &w.held)
	w.table.lastPage++
	w.table.noteAddress(w.table.lastPage, at)
	w.rows.set(w.shard.key(kindPageAddress).table(w.table.Name).number(w.table.lastPage), at.append(nil))
	w.open = w.open[:0]
	return err
}

// sweepPages deletes the table's oldest pages, as far as every group in them has swept its part.
func (s *Shard) sweepPages(name record.Table) error {
	s.sweeping.Lock()
	defer s.sweeping.Unlock()
	s.contents.RLock()
	defer s.contents.RUnlock()
	t, _, err := s.Table(name)
	if err != nil {
		return err
	}
	var rows writes
	var buffer []byte
	all := s.key(kindPageAddress).table(name)
	err = scan(s.store.db, all, all.end(), func(k, value []byte) (err error) {
		at, before := parseExtent(value), len(rows)
		buffer, err = s.store.segments.get(buffer, at)
		if err != nil {
			return err
		}
		for rest := record.NewScanner(buffer); rest.More(); {
			r := readRun(&rest)
			if g := t.Group(r.group); r.group > t.LastGroup() || g != nil && r.to > g.swept {
				rows = rows[:before]
				return io.EOF
			}
			if r.inSkipIndex() {
				rows.delete(s.groupKey(kindSkipIndex, name, r.group).number(uint64(r.to)))
			}
		}
		rows.delete(k)
		s.store.freedBytes.Add(at.stored())
		return nil
	})
	if err != nil {
		return err
	}
	return s.commitLocal(rows)
}
