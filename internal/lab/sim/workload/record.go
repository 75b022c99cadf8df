package workload

import (
	"encoding/binary"
	"iter"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/grouplog/grouplog/internal/lab/sim/records"
	"github.com/grouplog/grouplog/internal/lab/sim/scenario"
)

// Key names a record. Number is unique within the region and type: starting records come first, cell by cell.
type Key struct {
	Number uint64
	Region int32
	Cell   int32
	Type   int16
}

// Op is what a write does.
type Op uint8

// The operations, the first three in the order of writes.mix. Updates and creates store a whole value.
const (
	Update Op = iota
	Create
	Delete
	PatchFields // an update that sets a few fields of a record
)

// Write is one change to one record.
type Write struct {
	Key
	At              time.Duration
	Op              Op
	Dispatch        bool            // the back office sends it to a live tablet
	records.Version                 // fixes the value
	Seen            records.Version // what the writer of a patch saw
}

// recordOverhead is what a floor counts for a record beside its random bytes.
const recordOverhead = 16

type valueType struct {
	scenario.Type
	perCell  int    // starting records in each cell
	starting uint64 // starting records in a region
	idWidth  int
	text     []byte        // the fixed string that ends every raw value
	maker    *records.Type // nil if the values are raw bytes
}

func (w *Workload) makeTypes() {
	add := func(t scenario.Type, perCell, cells int) {
		starting := uint64(perCell) * uint64(cells)
		text := appendRandom(nil, w.seed(fixedText, len(w.types)), t.Bytes*3/2+1)
		w.types = append(w.types, valueType{t, perCell, starting, digits(starting), text, nil})
	}
	var writeShares []float64
	for _, t := range w.Types {
		perCell := float64(w.Data.Records) * t.Share / float64(w.Data.Regions) / float64(w.Data.Cells)
		add(t, max(1, scenario.Round(perCell)), w.Data.Cells)
		writeShares = append(writeShares, t.WriteShare)
	}
	add(scenario.Type{Name: "reference", Bytes: 300, RandomShare: 0.35}, w.Reference.Records, 1)
	w.byType = newWeights(writeShares)
	if w.Samples == nil {
		return
	}
	var specs []records.Spec
	for _, t := range w.types {
		specs = append(specs, records.Spec{Name: t.Name, Bytes: t.Bytes})
	}
	for i, maker := range w.Samples.Types(specs...) {
		if w.types[i].RandomShare < rawFromShare {
			w.types[i].maker = maker
		}
	}
}

// rawFromShare is the random_share from which a type stands for photos and the like, and so stays raw bytes.
const rawFromShare = 0.9

// HasFields reports whether a type's values are records of JSON fields, and not raw bytes.
func (w *Workload) HasFields(number int) bool { return w.types[number].maker != nil }

// IsRaw reports whether a record is raw bytes, as a notice is among records with fields.
func (w *Workload) IsRaw(k Key) bool { return !w.HasFields(int(k.Type)) || w.IsNotice(k) }

// TypicalSize is roughly the size of a type's values.
func (w *Workload) TypicalSize(number int) int { return w.types[number].Bytes }

// ReferenceType is the type number of the reference records. Lower numbers index the scenario's Types.
func (w *Workload) ReferenceType() int { return len(w.Types) }

// TypesIn returns the numbers of the types that a region holds.
func (w *Workload) TypesIn(region int) []int {
	if region == Reference {
		return []int{w.ReferenceType()}
	}
	numbers := make([]int, len(w.Types))
	for i := range numbers {
		numbers[i] = i
	}
	return numbers
}

// TypeName returns the name of a type number.
func (w *Workload) TypeName(number int) string { return w.types[number].Name }

// Place returns a short name for a cell. Names sort as the cells do.
func (w *Workload) Place(cell int) string { return padded(uint64(cell), w.placeWidth) }

// ID returns a short name for a record, unique within its region and type.
func (w *Workload) ID(k Key) string {
	t := &w.types[k.Type]
	if t.maker != nil {
		return t.maker.ID(w.ref(Write{Key: k}))
	}
	return padded(k.Number, t.idWidth)
}

func digits(n uint64) int { return len(strconv.FormatUint(n, 36)) }

func padded(n uint64, width int) string {
	text := strconv.FormatUint(n, 36)
	return strings.Repeat("0", max(0, width-len(text))) + text
}

// Starting yields the creation of each of a region's starting records, ordered by type, cell and number.
func (w *Workload) Starting(region int) iter.Seq[Write] {
	return func(yield func(Write) bool) {
		for _, t := range w.TypesIn(region) {
			for number := range w.types[t].starting {
				if !yield(w.startingWrite(w.startingKey(region, t, number))) {
					return
				}
			}
		}
	}
}

// Original returns the write that loaded a record, if it is a starting record.
func (w *Workload) Original(k Key) (Write, bool) {
	return w.startingWrite(k), k.Number < w.types[k.Type].starting
}

func (w *Workload) startingKey(region, t int, number uint64) Key {
	return Key{Number: number, Region: int32(region), Cell: int32(number / uint64(w.types[t].perCell)), Type: int16(t)}
}

func (w *Workload) startingWrite(k Key) Write {
	seed := mix(w.seed(startingValues, int(k.Region)) + uint64(k.Type)<<48 + k.Number)
	made := -w.historyLength - time.Duration(mix(seed)%uint64(startingAge/2))
	return Write{Key: k, At: math.MinInt64, Op: Create, Version: records.Version{Seed: seed, Made: made, Writer: uint32(seed)}}
}

// startingAge is how long before the history the oldest starting records were created.
const startingAge = 2 * 365 * 24 * time.Hour

func (w *Workload) ref(write Write) records.Ref {
	ref := records.Ref{Region: w.seed(regionRecords, int(write.Region)), Number: write.Number, Created: write.Made}
	if original, loaded := w.Original(write.Key); loaded {
		ref.Created = original.Made - time.Duration(original.Seed%uint64(startingAge/2))
	}
	return ref
}

// Record returns the fields that a write leaves in a record of a type that HasFields.
func (w *Workload) Record(write Write) []records.Field {
	return w.types[write.Type].maker.Record(w.ref(write), write.Version)
}

// Changing returns the fields of a record that patches set, as they are at a version. Every patch sets them all, so a
// record's last write fixes it.
func (w *Workload) Changing(k Key, v records.Version) []records.Field {
	return w.types[k.Type].maker.Patch(w.ref(Write{Key: k}), v)
}

// Fields returns the fields that a write sends.
func (w *Workload) Fields(write Write) []records.Field {
	switch write.Op {
	case Delete:
		return nil
	case PatchFields:
		return w.Changing(write.Key, write.Version)
	}
	return w.Record(write)
}

// sizes returns the length of a write's value, and of its random part.
func (w *Workload) sizes(write Write) (size, random int) {
	t := &w.types[write.Type]
	if w.IsNotice(write.Key) {
		size = w.Notices[write.Number-t.starting].Bytes
		return size, size
	}
	u := float64(write.Seed>>11) / (1 << 53)
	size = int(float64(t.Bytes)*(0.5+u) + 0.5)
	return size, int(math.Ceil(float64(size) * t.RandomShare))
}

// AppendValue appends what a write other than a delete sends: raw bytes, or a JSON object of its Fields.
func (w *Workload) AppendValue(to []byte, write Write) []byte {
	if !w.IsRaw(write.Key) {
		return records.AppendJSON(to, w.Fields(write))
	}
	size, random := w.sizes(write)
	to = appendRandom(slices.Grow(to, size+8), write.Seed, random)
	return append(to, w.types[write.Type].text[:size-random]...)
}

// ValueSize is the length of the value that a write sends, 0 for a delete.
func (w *Workload) ValueSize(write Write) int {
	if write.Op == Delete {
		return 0
	}
	if !w.IsRaw(write.Key) {
		return len(w.AppendValue(nil, write))
	}
	size, _ := w.sizes(write)
	return size
}

// FloorBytes is what a floor counts for a write of raw bytes.
func (w *Workload) FloorBytes(write Write) int64 {
	if write.Op == Delete {
		return recordOverhead
	}
	_, random := w.sizes(write)
	return int64(random) + recordOverhead
}

func appendRandom(to []byte, seed uint64, n int) []byte {
	end := len(to) + n
	for ; len(to) < end; seed += golden {
		to = binary.LittleEndian.AppendUint64(to, mix(seed))
	}
	return to[:end]
}
