package merge

import (
	"encoding/binary"
	"slices"
)

// hashSet forgets no hash, and has a bounded size. It lists its first 32, and then becomes a Bloom filter, which may claim to have
// one that it lacks. So it may only ever be a reason for a conflict. Only set changes its receiver.
type hashSet []byte

const (
	listedHashes = 32
	filterSize   = 8*listedHashes + 1 // no list has this size
	filterProbes = 4
)

func probe(hash uint64, i int) (at int, bit byte) {
	n := int(uint16(hash>>(16*i))) % (8 * filterSize)
	return n / 8, 1 << (n % 8)
}

// listed yields the hashes of a set that is not a filter.
func (s hashSet) listed(yield func(uint64) bool) {
	for len(s) >= 8 && yield(binary.LittleEndian.Uint64(s)) {
		s = s[8:]
	}
}

func (s hashSet) has(hash uint64) bool {
	if len(s) != filterSize {
		for listed := range s.listed {
			if listed == hash {
				return true
			}
		}
		return false
	}
	for i := range filterProbes {
		if at, bit := probe(hash, i); s[at]&bit == 0 {
			return false
		}
	}
	return true
}

// filter returns the set as a new filter.
func (s hashSet) filter() hashSet {
	if len(s) == filterSize {
		return slices.Clone(s)
	}
	filter := make(hashSet, filterSize)
	for hash := range s.listed {
		filter.set(hash)
	}
	return filter
}

func (s hashSet) set(hash uint64) {
	for i := range filterProbes {
		at, bit := probe(hash, i)
		s[at] |= bit
	}
}

func (s hashSet) with(hash uint64) hashSet {
	switch {
	case s.has(hash):
		return s
	case len(s) < 8*listedHashes:
		return binary.LittleEndian.AppendUint64(slices.Clip(s), hash)
	}
	filter := s.filter()
	filter.set(hash)
	return filter
}

func (s hashSet) union(other hashSet) hashSet {
	if len(other) != filterSize {
		for hash := range other.listed {
			s = s.with(hash)
		}
		return s
	}
	filter := s.filter()
	for i, bits := range other {
		filter[i] |= bits
	}
	return filter
}
