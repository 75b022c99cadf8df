package decide

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// rowMerge merges an imported row with its record, field by field. A value that the file has changed replaces one that an import wrote.
// It also replaces another writer's that the last row agreed with, unless the row is an old one, whose author never saw that.
type rowMerge struct {
	blind bool // nothing may depend on whether the row guesses a value of the record
	known bool // there is an imprint. Without one, any value or its absence may be another writer's
	old   bool // the row was imported before the last one

	last   entrySet         // the last row's
	edited [notWritten]bool // the hashes of its names whose values another writer has changed or removed

	next *imprint
	at   int // in next's entries, of the value under way
}

// entrySet is sorted numbers: an entry's six bytes, and then a bit that is set if its value was not written.
type entrySet []uint64

func (e entry) number() uint64 {
	unwritten := uint64(e[0] >> 7)
	e[0] &^= notWritten
	return (uint64(binary.BigEndian.Uint32(e[:]))<<16|uint64(binary.BigEndian.Uint16(e[4:])))<<1 | unwritten
}

func (s entrySet) find(e entry) (written, found bool) {
	number := e.number() &^ 1
	i, written := slices.BinarySearch(s, number)
	return written, written || i < len(s) && s[i] == number|1
}

func newRowMerge(fields []record.Field, last, next *imprint, blind bool) *rowMerge {
	m := &rowMerge{blind: blind, known: last != nil, old: next.repeatsEarlier(), next: next}
	if last == nil {
		return m
	}
	held := make(entrySet, len(fields))
	for i, f := range fields {
		held[i] = entryOf(f).number()
	}
	slices.Sort(held)
	m.last = make(entrySet, 0, len(last.entries)/entrySize)
	for stored := range slices.Chunk(last.entries, entrySize) {
		isPlace := len(m.last) == 0
		m.last = append(m.last, entry(stored).number())
		if _, found := held.find(entry(stored)); !found && !isPlace {
			m.edited[stored[0]&^notWritten], next.edited = true, true
		}
	}
	slices.Sort(m.last)
	return m
}

// decide says whether the row's next value applies in place of the record's, or loses to it. It may do neither.
func (m *rowMerge) decide(given, held record.Field) (applies, loses bool) {
	e := entryOf(given)
	written, unchanged := m.last.find(e)
	if !unchanged {
		if held.Kind == pb.Field_ABSENT {
			applies = m.known && !m.edited[e[0]] && (!m.old || !m.next.edited)
		} else {
			heldWritten, heldImported := m.last.find(entryOf(held))
			applies = heldWritten || heldImported && !m.old && !m.blind
		}
		loses = !applies && (m.blind || !record.SameValue(given, held))
		// Release 0.1.0 stored no imprint, so without one a value that equals the file's is assumed to come from an import.
		written = applies || !loses && !m.known
	}
	if !written {
		m.next.entries[m.at] |= notWritten
	}
	m.at += entrySize
	return applies, loses
}

// mergeRow returns the patch that a row makes of its record, and the row's values that lose. It marks in next those that it does not write.
func mergeRow(current record.Record, row record.Body, place *string, last, next *imprint, blind bool) (patch *pb.Edit, lost *pb.Conflict) {
	held := slices.AppendSeq(make([]record.Field, 0, len(next.entries)/entrySize), current.Body.Fields())
	m := newRowMerge(held, last, next, blind)
	patch, lost = &pb.Edit{Op: pb.Edit_PATCH, Id: current.Key.ID()}, &pb.Conflict{Code: record.ConflictKeptServer}
	if place == nil {
		m.at += entrySize
	} else {
		switch applies, loses := m.decide(placeField(*place), placeField(current.Key.Place())); {
		case applies:
			patch.Place = place
		case loses:
			lost.LostPlace = place
		}
	}
	var others []record.Field // that the row lacks. Both lists are in order of name
	for f := range row.Fields() {
		now := record.NoField
		for ; len(held) > 0 && bytes.Compare(held[0].Name, f.Name) < 0; held = held[1:] {
			others = append(others, held[0])
		}
		if len(held) > 0 && bytes.Equal(held[0].Name, f.Name) {
			now, held = held[0], held[1:]
		}
		switch applies, loses := m.decide(f, now); {
		case applies:
			patch.Fields = append(patch.Fields, f.Proto())
		case loses:
			lost.Lost = append(lost.Lost, f.Proto())
		}
	}
	for _, f := range append(others, held...) {
		if written, _ := m.last.find(entryOf(f)); written { // the file has dropped it
			patch.Fields = append(patch.Fields, &pb.Field{Name: string(f.Name), Kind: pb.Field_ABSENT})
		}
	}
	if lost.Lost == nil && lost.LostPlace == nil {
		lost = nil
	}
	return patch, lost
}
