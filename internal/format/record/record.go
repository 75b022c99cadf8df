// Package record defines records, the edits that writers ask for, the updates that logs hold, and digests.
// It is pure, and shared by the server and the client so that both compute the same bytes.
package record

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/grouplog/grouplog/proto/pb"
)

// FleetRegion is the region that every token may read.
const FleetRegion = "_fleet"

// NeedType is the type of the records that tell a tablet what else it needs.
const NeedType = "_need"

// Table is one region and type: the unit of access, and the space that groups divide.
type Table struct{ Region, Type string }

func (t Table) String() string { return t.Region + "/" + t.Type }

// Key orders a table's records: the place, a zero byte and the id.
type Key string

// MakeKey returns the key of the record with this place and id.
func MakeKey(place, id string) Key { return Key(place + "\x00" + id) }

// Place returns the key's place.
func (k Key) Place() string {
	place, _, _ := strings.Cut(string(k), "\x00")
	return place
}

// ID returns the key's record id.
func (k Key) ID() string {
	_, id, _ := strings.Cut(string(k), "\x00")
	return id
}

// Record is a key and its fields. The zero Record stands for a record that does not exist.
type Record struct {
	Key  Key
	Body Body
}

// Exists reports whether r is a record.
func (r Record) Exists() bool { return r.Key != "" }

// Size is the record's uncompressed size, as limits count it.
func (r Record) Size() int { return len(r.Key) + len(r.Body) }

// Hash is the record's term in its group's digest, which is the sum of them modulo 2^64. It is 0 for no record.
func (r Record) Hash() uint64 {
	if !r.Exists() {
		return 0
	}
	return Hash(r.Key, r.Body)
}

// OutlineHash stands for a record's hash where only its key and its fields' fingerprints are known. A list's is its ListSum.
func OutlineHash(key Key, fingerprints iter.Seq2[[]byte, uint64]) uint64 {
	sum := xxhash.Sum64String(string(key))
	for name, fingerprint := range fingerprints {
		if fingerprint != 0 {
			sum += xxhash.Sum64(append(binary.LittleEndian.AppendUint64(nil, fingerprint), name...))
		}
	}
	return sum
}

// wasSeen reports whether a record is the one that a put or a delete names by its seen hash.
func (r Record) wasSeen(e *pb.Edit) bool {
	return *e.SeenHash == r.Hash() || e.Op == pb.Edit_DELETE && *e.SeenHash == OutlineHash(r.Key, func(yield func([]byte, uint64) bool) {
		for f := range r.Body.Fields() {
			if !yield(f.Name, f.outlinePrint()) {
				return
			}
		}
	})
}

// Hash is Record.Hash for a record that exists, whose key need not be a string.
func Hash[K Key | []byte](key K, body Body) uint64 {
	var room [256]byte
	text := append(append(room[:0], key...), 0)
	if len(text)+len(body) <= len(room) {
		return xxhash.Sum64(append(text, body...))
	}
	var d xxhash.Digest
	d.Reset()
	_, _ = d.Write(text)
	_, _ = d.Write(body)
	return d.Sum64()
}

// Range is the keys from Low up to but not including High. An empty High has no bound, so the zero Range is a whole table.
type Range struct{ Low, High Key }

// Places returns the range of the places from first to last, both included.
func Places(first, last string) Range { return Range{Key(first), Key(last + "\x01")} }

// PlacesUnder returns the range of the places that start with prefix.
func PlacesUnder(prefix string) Range {
	if prefix == "" {
		return Range{}
	}
	// Places are UTF-8, which has no byte 0xff.
	return Range{Key(prefix), Key(prefix + "\xff")}
}

// RangeOf converts a range from its wire form.
func RangeOf(r *pb.Range) Range { return Range{Key(r.GetLow()), Key(r.GetHigh())} }

// Proto converts r to its wire form.
func (r Range) Proto() *pb.Range { return &pb.Range{Low: []byte(r.Low), High: []byte(r.High)} }

// Contains reports whether k lies in r.
func (r Range) Contains(k Key) bool { return k >= r.Low && r.EndsAfter(k) }

// EndsAfter reports whether k is below r's upper bound.
func (r Range) EndsAfter(k Key) bool { return r.High == "" || k < r.High }

// Overlaps reports whether two ranges, neither of them empty, share a key.
func (r Range) Overlaps(o Range) bool { return r.EndsAfter(o.Low) && o.EndsAfter(r.Low) }

// Covers reports whether all of o lies in r.
func (r Range) Covers(o Range) bool {
	return r.Low <= o.Low && (r.High == "" || o.High != "" && o.High <= r.High)
}

// Span returns the least range that covers both r and o.
func (r Range) Span(o Range) Range {
	span := Range{Low: min(r.Low, o.Low)}
	if r.High != "" && o.High != "" {
		span.High = max(r.High, o.High)
	}
	return span
}

// Union returns the keys of these ranges as ranges that neither overlap nor touch, in order. It reorders its argument.
func Union(ranges []Range) []Range {
	slices.SortFunc(ranges, func(a, b Range) int { return cmp.Compare(a.Low, b.Low) })
	var joined []Range
	for _, r := range ranges {
		if n := len(joined) - 1; n >= 0 && (joined[n].EndsAfter(r.Low) || joined[n].High == r.Low) {
			joined[n] = joined[n].Span(r)
		} else {
			joined = append(joined, r)
		}
	}
	return joined
}
