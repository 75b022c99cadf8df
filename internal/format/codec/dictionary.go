package codec

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"math/bits"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
)

// A raw value is runs of literal bytes, with matches in the model's dictionary between them.
// The dictionary is the long strings that the raw values of many records have: a binary format's fixed parts, say.

const (
	maxDictionary  = 4 << 10
	minSegment     = 16
	gram           = 8 // the bytes that are hashed to find a match
	dictionaryBits = 12
)

func hashGram(text []byte) uint64 { return binary.LittleEndian.Uint64(text) * 0x9e3779b97f4a7c15 }

// indexDictionary returns where each hash occurs, or nil for no dictionary.
func indexDictionary(dictionary []byte) []uint16 {
	if len(dictionary) < gram {
		return nil
	}
	places := make([]uint16, 1<<dictionaryBits)
	for at := len(dictionary) - gram; at >= 0; at-- {
		places[hashGram(dictionary[at:])>>(64-dictionaryBits)] = uint16(at)
	}
	return places
}

// firstMatch returns where value first matches the dictionary, or its end.
func (m *Model) firstMatch(value []byte) (at, from, length int) {
	// Every offset of the dictionary is indexed, so it is enough to try a few of the value's, and then look back.
	for places := m.index.dictionary; places != nil && at+gram <= len(value); at += gram {
		from = int(places[hashGram(value[at:])>>(64-dictionaryBits)])
		length = record.CommonPrefix(m.dictionary[from:], value[at:])
		if length < gram {
			continue
		}
		for at > 0 && from > 0 && value[at-1] == m.dictionary[from-1] {
			at, from, length = at-1, from-1, length+1
		}
		return at, from, length
	}
	return len(value), 0, 0
}

func (e *encoder) raw(value []byte) {
	for {
		at, from, length := e.firstMatch(value)
		if looksRandom(value[:at]) {
			e.random += at
		} else {
			e.awkward += at
		}
		e.out.gamma(at + 1)
		e.out.bytes = append(e.out.finish(), value[:at]...)
		e.out.flag(length > 0)
		if length == 0 {
			return
		}
		value = value[at+length:]
		e.out.write(uint(from), sourceWidth(len(e.dictionary)))
		e.out.length(length)
		e.out.flag(len(value) > 0)
		if len(value) == 0 {
			return
		}
	}
}

// looksRandom guesses that zstd would gain nothing, in a hundredth of the time that it takes to try.
func looksRandom(literals []byte) bool {
	const probes = 48
	if len(literals) < probes {
		return false
	}
	var seen [4]uint64
	for i := range probes {
		c := literals[i*len(literals)/probes]
		seen[c>>6] |= 1 << (c & 63)
	}
	// Random bytes give about 44 values, half of them with the high bit. Text has fewer, or none of those.
	high := bits.OnesCount64(seen[2]) + bits.OnesCount64(seen[3])
	distinct := bits.OnesCount64(seen[0]) + bits.OnesCount64(seen[1]) + high
	return distinct >= 37 && high >= 8 && bytes.Count(literals, literals[len(literals)/2:][:gram]) == 1
}

// raw reads a raw value. The result is valid until the next.
func (d *decoder) raw() []byte {
	value := d.joined[:0]
	for more := true; more && len(value) <= maxValue; more = d.in.read(1) == 1 {
		literals := d.in.take(d.in.gamma() - 1)
		value = append(value, literals...)
		if d.in.read(1) == 0 {
			break
		}
		from, length := int(d.in.read(sourceWidth(len(d.dictionary)))), d.in.length()
		if from+length > len(d.dictionary) {
			d.in.fail()
			break
		}
		value = append(value, d.dictionary[from:from+length]...)
	}
	d.joined = value
	return value
}

// An occurrence is a place in a sample's value.
type occurrence struct {
	*use
	at int
}

// trainDictionary returns strings, each of which, as a whole, is in the values of enough records.
func trainDictionary(uses []*use, least int) (segments [][]byte) {
	// The anchors are a sixteenth of the grams, chosen by content so that all values agree on them.
	const mostOccurrences = 256
	anchors := map[uint64][]occurrence{}
	for _, u := range uses {
		for at := 0; at+gram <= len(u.value); at++ {
			hash := hashGram(u.value[at:])
			if hash>>60 != 0 {
				continue
			}
			known := anchors[hash]
			if len(known) == 0 || len(known) < mostOccurrences && known[len(known)-1].sample.owner != u.sample.owner {
				anchors[hash] = append(known, occurrence{u, at})
			}
		}
	}
	maps.DeleteFunc(anchors, func(_ uint64, known []occurrence) bool { return len(known) < least })
	commonestFirst := func(a, b uint64) int { return cmp.Or(len(anchors[b])-len(anchors[a]), cmp.Compare(a, b)) }
	var all []byte
	hashes := slices.SortedFunc(maps.Keys(anchors), commonestFirst)
	for _, hash := range hashes[:min(len(hashes), maxDictionary/gram)] {
		first := anchors[hash][0]
		if bytes.Contains(all, first.value[first.at:][:gram]) {
			continue
		}
		holders, before := extend(anchors[hash], -1, -1, least)
		holders, after := extend(holders, gram, 1, least)
		segment := holders[0].value[holders[0].at+before+1 : holders[0].at+after]
		segment = segment[:min(len(segment), maxDictionary-len(all))]
		if len(segment) >= minSegment {
			segments, all = append(segments, segment), append(all, segment...)
		}
	}
	return segments
}

// extend steps from an offset of some occurrences for as long as enough of them have the same byte there.
// It returns those, and the first offset at which they do not.
func extend(holders []occurrence, offset, step, least int) (_ []occurrence, end int) {
	byteOf := func(o occurrence) int {
		if at := o.at + offset; at >= 0 && at < len(o.value) {
			return int(o.value[at])
		}
		return -1
	}
	for ; ; offset += step {
		var votes [256]uint16
		winner := 0
		for _, o := range holders {
			if c := byteOf(o); c >= 0 {
				votes[c]++
				if votes[c] > votes[winner] {
					winner = c
				}
			}
		}
		if int(votes[winner]) < least {
			return holders, offset
		}
		if int(votes[winner]) < len(holders) {
			holders = slices.DeleteFunc(holders, func(o occurrence) bool { return byteOf(o) != winner })
		}
	}
}
