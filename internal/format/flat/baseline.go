package flat

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/text/unicode/norm"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// Exported is the column that holds a row's Stamp.
const Exported = "_exported"

// Baseline is fingerprints of a record as it was exported. It tells the cells that have been edited in the file
// from the values that have been edited in the record.
//
// The region, the place and each field have 30 bits of the name's hash, two for the form of its CSV column, and eight bytes of the hash of name and value.
type Baseline []byte

const nameSize, markSize = 4, 12

// PlaceField stands for a place among a record's fields, none of which has a zero byte in its name.
// Release 0.1.0 composed a place's accents, so they make no difference.
func PlaceField(place string) record.Field {
	f := record.Field{Name: []byte{0}, Kind: pb.Field_BYTES, Value: []byte(norm.NFC.String(place))}
	if place == "" {
		f.Kind = pb.Field_ABSENT
	}
	return f
}

// RegionField likewise stands for a region.
func RegionField(region string) record.Field {
	return record.Field{Name: []byte{0, 0}, Kind: pb.Field_BYTES, Value: []byte(region)}
}

const formBits = 3

// NameMark is a short hash of a field's name.
func NameMark(name []byte) uint32 { return MarkOfHash(xxhash.Sum64(name)) }

// MarkOfHash returns the NameMark of the name that has this XXH64.
func MarkOfHash(hash uint64) uint32 { return uint32(hash) &^ formBits }

// columnMark is the NameMark of a column's field, with its form: one field may have a column for each.
func columnMark(column string) uint32 {
	name, form := cutForm(column)
	return NameMark([]byte(name)) | Form(form).mark()
}

func fieldMark(f record.Field) uint32 { return NameMark(f.Name) | FormOf(f).mark() }

func (form Form) mark() uint32 {
	return uint32(1 + slices.Index([]Form{formJSON, formBytes, formJSON64}, form))
}

// Mark identifies a field's name and value, however its JSON is spelled.
func Mark(f record.Field) uint64 {
	var both [16]byte
	binary.LittleEndian.PutUint64(both[:], xxhash.Sum64(f.Name))
	binary.LittleEndian.PutUint64(both[8:], f.Fingerprint())
	return xxhash.Sum64(both[:])
}

// BaselineOf returns the baseline of a record.
func BaselineOf(region string, r record.Record) Baseline {
	b := make(Baseline, 0, 40*markSize).with(RegionField(region)).with(PlaceField(r.Key.Place()))
	for f := range r.Body.Fields() {
		b = b.with(f)
	}
	return b
}

func (b Baseline) with(f record.Field) Baseline {
	if f.Kind == pb.Field_ABSENT {
		return b
	}
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(b, fieldMark(f)), Mark(f))
}

// Valid reports whether the baseline has whole fingerprints. The other methods need that.
func (b Baseline) Valid() bool { return len(b)%markSize == 0 }

// IsOf reports whether the record was exported from this region.
func (b Baseline) IsOf(region string) bool {
	return len(b) > 0 && binary.LittleEndian.Uint64(b[nameSize:]) == Mark(RegionField(region))
}

// Columns is the columns that a CSV export has.
type Columns map[uint32]bool

// ColumnsOf returns the Columns of a header whose cells are unguarded.
func ColumnsOf(header []string) Columns {
	has := Columns{fieldMark(RegionField("any")): true, fieldMark(PlaceField("any")): true}
	for _, column := range header {
		has[columnMark(column)] = true
	}
	return has
}

// Within leaves out the fields whose columns have been deleted from the file, which would pass for emptied cells.
func (b Baseline) Within(has Columns) (kept Baseline) {
	for mark := range slices.Chunk(b, markSize) {
		if has[binary.LittleEndian.Uint32(mark)] {
			kept = append(kept, mark...)
		}
	}
	return kept
}

// Without leaves out the fields with these NameMarks.
func (b Baseline) Without(names []uint32) (kept Baseline) {
	for mark := range slices.Chunk(b, markSize) {
		if !slices.Contains(names, binary.LittleEndian.Uint32(mark)&^formBits) {
			kept = append(kept, mark...)
		}
	}
	return kept
}

// Dropped returns the NameMarks of the exported fields that a row lacks.
func (b Baseline) Dropped(row record.Body) []uint32 {
	has := map[uint32]bool{NameMark(RegionField("").Name): true, NameMark(PlaceField("").Name): true}
	for f := range row.Fields() {
		has[NameMark(f.Name)] = true
	}
	return slices.DeleteFunc(b.Index().names, func(name uint32) bool { return has[name] })
}

// BaselineIndex answers questions about a Baseline.
type BaselineIndex struct {
	names []uint32 // sorted
	marks []uint64 // likewise
}

// Index prepares the baseline for questions.
func (b Baseline) Index() BaselineIndex {
	x := BaselineIndex{make([]uint32, 0, len(b)/markSize), make([]uint64, 0, len(b)/markSize)}
	for mark := range slices.Chunk(b, markSize) {
		x.names, x.marks = append(x.names, binary.LittleEndian.Uint32(mark)&^formBits), append(x.marks, binary.LittleEndian.Uint64(mark[nameSize:]))
	}
	slices.Sort(x.names)
	slices.Sort(x.marks)
	return x
}

// Len counts the values that were exported, with the region and the place.
func (x BaselineIndex) Len() int { return len(x.marks) }

// Named reports whether a field of this name was exported.
func (x BaselineIndex) Named(name []byte) bool {
	_, named := slices.BinarySearch(x.names, NameMark(name))
	return named
}

// Had reports whether the field is as it was exported. An absent field needs its name. If that shares its hash with an exported one
// the answer is no, so the short hash can make a conflict, but replaces nothing.
func (x BaselineIndex) Had(f record.Field) bool {
	if f.Kind == pb.Field_ABSENT {
		return !x.Named(f.Name)
	}
	_, found := slices.BinarySearch(x.marks, Mark(f))
	return found
}
