package merge

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/grouplog/grouplog/internal/format/flat"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// This file has the imprints of releases up to 0.3.0.
// One is a format byte, a byte of flags, earlier with its length, and the entries.
//
// Its last row may be an export's, and it may credit an import with another writer's values. So it becomes columns only when
// a file's row comes, which is trusted less than later ones: see rowMerge.inherits and rowMerge.old. The doubts end when the operator vouches for a file.

// inheritance is the part of an imprint that such a release stored.
type inheritance struct {
	entries []byte // of the last row: its place, and then each field. There are none once they have become columns
	earlier []byte // hashes of the rows before that one, oldest first, and then of that one too
}

const (
	shortFormat = 1
	rowHashSize = 4

	entrySize = 6
	// notWritten, in an entry's first byte, marks a value that the import did not write.
	notWritten = 0x80

	// unknownHash stands for a region or a value of which only this is known: it is not the present one.
	unknownHash = 1
)

// entry is seven bits of a name's hash, and five bytes of the hash of name and value.
type entry [entrySize]byte

func entryOf(f record.Field) (e entry) {
	name := xxhash.Sum64(f.Name)
	if name == placeName {
		f.Kind = pb.Field_BYTES // an empty place too
	}
	var both [8]byte
	binary.LittleEndian.PutUint64(both[:], name+f.RawFingerprint())
	e[0] = byte(name>>56) &^ notWritten
	copy(e[1:], both[:])
	return e
}

func (p *Imprint) readShort(s *record.Scanner, region string) {
	var carried bool
	readFlags(s, new(bool), &carried)
	p.known, p.region, p.earlier = true, xxhash.Sum64String(region), s.Bytes()
	p.entries = s.Take(uint64(max(len(s.Rest()), entrySize)))
	if carried {
		p.region = unknownHash
	}
}

// shortRow returns a row's entries. One without a place has this entry for it.
func shortRow(cells []cell, place entry) []byte {
	row := slices.Clone(place[:])
	for _, c := range cells {
		e := entryOf(c.given)
		if c.isPlace() {
			copy(row, e[:])
		} else if c.given.Kind != pb.Field_ABSENT {
			row = append(row, e[:]...)
		}
	}
	return row
}

var noPlace = entryOf(flat.PlaceField(""))

func shortSum(entries []byte) []byte {
	row := slices.Clone(entries)
	for e := range slices.Chunk(row, entrySize) {
		e[0] &^= notWritten
	}
	return binary.LittleEndian.AppendUint64(nil, xxhash.Sum64(row))
}

// hadEarlier reports whether the row is among the earlier ones. If it has no place, it was hashed with that of the row before it.
func (h inheritance) hadEarlier(cells []cell, place entry) bool {
	sums := [][]byte{shortSum(shortRow(cells, place)), shortSum(shortRow(cells, noPlace))}
	for hash := range slices.Chunk(h.earlier, rowHashSize) {
		if bytes.HasPrefix(sums[0], hash) || bytes.HasPrefix(sums[1], hash) {
			return true
		}
	}
	return false
}

// takesBack reports whether some of a row's differences from its record lead to an earlier row. So it is when the last row was an export's,
// and the file has since changed other cells than technicians have.
func (h inheritance) takesBack(cells []cell, place entry) bool {
	const mostTried = 6
	var differing []int
	for i := range cells {
		if !cells[i].identical() {
			differing = append(differing, i)
		}
	}
	if len(h.earlier) == 0 {
		return false
	}
	mixed, first := slices.Clone(cells), 1
	if len(differing) > mostTried { // a field that the row lacks is most likely a technician's
		differing, first = slices.DeleteFunc(differing, func(i int) bool { return cells[i].given.Kind == pb.Field_ABSENT }), 0
	}
	if len(differing) > mostTried {
		return true // there are too many ways to try, and it may
	}
	for taken := first; taken < 1<<len(differing); taken++ {
		for bit, i := range differing {
			mixed[i].given = cells[i].held
			if taken>>bit&1 != 0 {
				mixed[i].given = cells[i].given
			}
		}
		if h.hadEarlier(mixed, place) {
			return true
		}
	}
	return false
}

// vouchedFor returns the imprint as the operator says it is, for a record at this place: what release 0.3.0 credits to imports
// is the file's own, as is the record's region, and no file from before will come again. Other writers' values stay theirs.
func (p Imprint) vouchedFor(cells []cell, place, region string) *Imprint {
	if len(p.entries) == 0 && len(p.earlier) == 0 {
		return &p
	}
	p.columns = slices.Clone(p.columns)
	if len(p.entries) > 0 {
		p.columns = p.columnsFor(cells, place)
	}
	for _, c := range cells {
		at, found := slices.BinarySearchFunc(p.columns, column{name: xxhash.Sum64(c.given.Name)}, byName)
		if !found {
			continue
		}
		if last, held := &p.columns[at], c.held.Fingerprint(); last.doubted && (last.agreed == held || last.agreed == unconfirmed(held)) {
			*last = column{name: last.name, value: held, written: true, past: last.past}
		}
	}
	p.inheritance, p.placed = inheritance{}, !p.MovedInto(region)
	return &p
}

// mergeInherited is merge for any imprint, in a record at this place.
func (m *rowMerge) mergeInherited(cells []cell, place string) {
	h := m.last.inheritance
	if len(h.entries) == 0 {
		m.old = len(h.earlier) > 0 && h.hadEarlier(cells, entryOf(flat.PlaceField(place)))
		m.merge(cells)
		return
	}
	lastPlace, lastSum := entry(h.entries), shortSum(h.entries)
	repeats := bytes.Equal(shortSum(shortRow(cells, lastPlace)), lastSum)
	last := *m.last
	last.columns = h.columnsFor(cells, place)
	// The last row may have come before as well, and leading to it takes nothing back.
	isLast := func(hash []byte) bool { return bytes.HasPrefix(lastSum, hash) }
	h.earlier = slices.Concat(slices.DeleteFunc(slices.Collect(slices.Chunk(h.earlier, rowHashSize)), isLast)...)
	last.inheritance = inheritance{earlier: slices.Concat(h.earlier, lastSum[:rowHashSize])}
	m.last, m.inherits, m.old = &last, true, !repeats && h.takesBack(cells, lastPlace)
	m.merge(cells)
	m.repeats = repeats
}

// columnsFor finds the last row's values among those of a row and of its record.
func (h inheritance) columnsFor(cells []cell, place string) []column {
	if len(cells) == 0 || !cells[0].isPlace() {
		cells = slices.Insert(slices.Clone(cells), 0, cell{given: flat.PlaceField(place), held: flat.PlaceField(place)})
	}
	written, lost := map[entry]bool{}, false
	for stored := range slices.Chunk(h.entries, entrySize) {
		e := entry(stored)
		e[0] &^= notWritten
		written[e], lost = e == entry(stored), lost || e != entry(stored)
	}
	// A first row that did not create its record wrote nothing, though its agreeing values were marked so.
	wroteNothing := lost && len(h.earlier) == 0
	columns := make([]column, len(cells))
	for i, c := range cells {
		columns[i] = column{name: xxhash.Sum64(c.given.Name), written: true, inherited: true}
		for _, f := range []record.Field{c.held, c.given} {
			if wrote, found := written[entryOf(f)]; found {
				columns[i].value, columns[i].written = f.Fingerprint(), wrote && !wroteNothing
				delete(written, entryOf(f))
			}
		}
	}
	var edited [notWritten]bool // the names of the values that neither has
	for e := range written {
		edited[e[0]] = true
	}
	for i, c := range cells {
		if columns[i].value == 0 && edited[entryOf(c.given)[0]] {
			columns[i].value, columns[i].written = unknownHash, false
		}
	}
	slices.SortFunc(columns, byName)
	return columns
}
