package merge

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/grouplog/grouplog/internal/format/record"
)

// Imprint is what imports have given a record, without the values. It is the base when a file's next row is merged.
// An exported row brings its own base, and changes only origin and corrections: to a file, it is another writer's edit.
type Imprint struct {
	known   bool     // a file's row has named the record. Until then, any value or its absence may be another writer's
	columns []column // of such rows, in order of name. One that has never had a value is left out
	forgot  bool     // columns that the rows no longer have were dropped for room

	region uint64 // the hash of the one that the last row named, or an import moved the record to; 0 if none has
	placed bool   // an import put the record there, and it has not left since

	// A place goes with the coordinates that are kept, so the import's own need not be the last row's.
	strayed  bool   // it is not, and no import has found the record elsewhere since
	ownPlace uint64 // its fingerprint, if so

	origin      uint64  // the hash of the exported row that created the record, if one did
	corrections hashSet // the edited cells of exports that have been applied

	totals []total // in order of name; see totals.go

	inheritance
}

// column is what files have given one field, or the place.
type column struct {
	name, value uint64  // fingerprints; value is the last row's, and 0 if that had none
	written     bool    // an import made the record so, and no import has found it otherwise since
	inherited   bool    // written is release 0.3.0's word
	past        hashSet // the values before the last

	// A row that may be one of release 0.3.0's has lost to an inherited value. The rows after it have seen that value all the same.
	doubted bool   // so it was, and no import has found the record otherwise since
	agreed  uint64 // the value's fingerprint, if so; or its unconfirmed
}

// unconfirmed stands for an inherited value that lost its credit at the first row since release 0.3.0. Only a row that is vouched for restores that.
func unconfirmed(fingerprint uint64) uint64 { return ^fingerprint }

// Stored, an imprint is a format byte, a byte of flags, region, origin, three parts with their lengths, any own place, any totals with their count, and the columns.
const (
	imprintFormat = 2

	// maxColumns leaves room for the widest row, and as many columns that it lacks.
	maxColumns = 2*record.MaxFields + 1
)

func flagsOf(flags ...bool) (bits byte) {
	for i, set := range flags {
		if set {
			bits |= 1 << i
		}
	}
	return bits
}

func readFlags(s *record.Scanner, flags ...*bool) {
	bits := s.Uvarint()
	for i, flag := range flags {
		*flag = bits>>i&1 != 0
	}
}

// ParseImprint reads the imprint that is stored in a region. It returns nil for no row.
func ParseImprint(stored []byte, region string) (*Imprint, error) {
	if stored == nil {
		return nil, nil
	}
	s, p := record.NewScanner(stored), new(Imprint)
	switch s.Uvarint() {
	case shortFormat:
		p.readShort(&s, region)
	case imprintFormat:
		var hasTotals bool
		readFlags(&s, &p.known, &p.forgot, &p.placed, &hasTotals, &p.strayed)
		p.region, p.origin = s.Uint64(), s.Uint64()
		p.corrections, p.entries, p.earlier = s.Bytes(), s.Bytes(), s.Bytes()
		if p.strayed {
			p.ownPlace = s.Uint64()
		}
		if hasTotals {
			for n := s.Uvarint(); n > 0 && s.Err() == nil; n-- {
				p.totals = append(p.totals, total{s.Uint64(), s.Uint64()})
			}
		}
		for s.More() {
			c := column{name: s.Uint64(), value: s.Uint64()}
			readFlags(&s, &c.written, &c.inherited, &c.doubted)
			c.past = s.Bytes()
			if c.doubted {
				c.agreed = s.Uint64()
			}
			p.columns = append(p.columns, c)
		}
	default:
		s.Fail()
	}
	if s.Err() != nil || len(p.entries)%entrySize != 0 || len(p.earlier)%rowHashSize != 0 {
		return nil, record.ErrMalformed
	}
	return p, nil
}

// Encode returns the imprint as it is stored.
func (p *Imprint) Encode() []byte {
	stored := append(make([]byte, 0, 32+20*len(p.columns)), imprintFormat, flagsOf(p.known, p.forgot, p.placed, len(p.totals) > 0, p.strayed))
	stored = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(stored, p.region), p.origin)
	stored = record.AppendBytes(record.AppendBytes(record.AppendBytes(stored, p.corrections), p.entries), p.earlier)
	if p.strayed {
		stored = binary.LittleEndian.AppendUint64(stored, p.ownPlace)
	}
	if len(p.totals) > 0 {
		stored = binary.AppendUvarint(stored, uint64(len(p.totals)))
	}
	for _, t := range p.totals {
		stored = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(stored, t.name), t.value)
	}
	for _, c := range p.columns {
		stored = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(stored, c.name), c.value)
		stored = record.AppendBytes(append(stored, flagsOf(c.written, c.inherited, c.doubted)), c.past)
		if c.doubted {
			stored = binary.LittleEndian.AppendUint64(stored, c.agreed)
		}
	}
	return stored
}

func byName(a, b column) int { return cmp.Compare(a.name, b.name) }

// RowSum is what a tombstone keeps of an imprint, which may be nil.
func (p *Imprint) RowSum() []byte {
	if p == nil || !p.known {
		return nil
	}
	if len(p.entries) > 0 {
		return shortSum(p.entries)
	}
	var row []byte
	for _, c := range p.columns {
		if c.value != 0 {
			row = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(row, c.name), c.value)
		}
	}
	return binary.LittleEndian.AppendUint64(nil, xxhash.Sum64(row))
}

// MovedInto reports whether another writer has brought the record to this region, and no file's row has named it there.
func (p *Imprint) MovedInto(region string) bool {
	return p.region != 0 && p.region != xxhash.Sum64String(region)
}

// WhereImported says what a stored imprint knows of the region that its record is in, as Find.Imported of the office's search does.
func WhereImported(stored []byte, region string) string {
	p, _ := ParseImprint(stored, region) // an import of the record reports any damage
	switch {
	case p == nil || p.region == 0:
		return ""
	case p.MovedInto(region):
		return "elsewhere"
	case p.placed:
		return "here"
	}
	return "agreed"
}

// Arrived returns the imprint of a record that has been moved to a region, where an earlier stay may have left one. Either may be nil. It may change p.
func Arrived(p, left *Imprint, region string, byImport bool) *Imprint {
	if p == nil && !byImport {
		left = nil // it is of an earlier record with this id
	}
	p = cmp.Or(p, new(Imprint))
	if len(p.entries) == 0 {
		p.recall(left)
	}
	// A record that no file has named has been moved in as well, and the target's file may have a row of its own under the id.
	p.placed, p.region = byImport, cmp.Or(p.region, unknownHash)
	if byImport {
		p.region = xxhash.Sum64String(region)
	}
	return p
}

// recall adds the past of the imprint that the record left behind in a region, where rows may have come since. That may be nil.
func (p *Imprint) recall(left *Imprint) {
	if left == nil {
		return
	}
	columns := slices.Clone(p.columns)
	for _, c := range left.columns {
		if c.value != 0 {
			c.past = c.past.with(c.value)
		}
		if at, found := slices.BinarySearchFunc(p.columns, c, byName); found {
			columns[at].past = columns[at].past.union(c.past)
		} else {
			columns = append(columns, column{name: c.name, past: c.past})
		}
	}
	slices.SortFunc(columns, byName)
	p.columns, p.forgot = columns, p.forgot || left.forgot
}

// Forget drops the fingerprints of some fields' values.
func (p *Imprint) Forget(fields []string) {
	for _, field := range fields {
		name := xxhash.Sum64String(field)
		p.columns = slices.DeleteFunc(p.columns, func(c column) bool { return c.name == name })
		p.totals = slices.DeleteFunc(p.totals, func(t total) bool { return t.name == name })
	}
}
