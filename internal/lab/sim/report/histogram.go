package report

import (
	"cmp"
	"maps"
	"math"
	"slices"
)

// droppedBits are those of a float32 that waits in one bin may differ in. Eight bits of its fraction are left, so a bin is under 0.4% wide.
const droppedBits = 15

// histogram counts waits, in seconds, of either sign. Its size depends on their spread, and not on their number.
type histogram map[uint32]*bin

type bin struct {
	count   int
	longest float32
}

func (h histogram) add(more bin) {
	key := math.Float32bits(more.longest) >> droppedBits
	if b := h[key]; b != nil {
		b.count, b.longest = b.count+more.count, max(b.longest, more.longest)
	} else {
		h[key] = new(more)
	}
}

func (h histogram) join(other histogram) {
	for _, b := range other {
		h.add(*b)
	}
}

func (h histogram) count() (total int) {
	for _, b := range h {
		total += b.count
	}
	return total
}

// quantile returns the longest wait in the bin of the nearest rank, so it is never too low. It is 0 for no waits.
// It rounds to microseconds, since further digits are noise.
func (h histogram) quantile(q float64) float64 {
	left := nearestRank(h.count(), q)
	for _, b := range slices.SortedFunc(maps.Values(h), func(a, b *bin) int { return cmp.Compare(a.longest, b.longest) }) {
		left -= b.count
		if left <= 0 {
			return math.Round(float64(b.longest)*1e6) / 1e6
		}
	}
	return 0
}

// nearestRank returns which of so many sorted values is a quantile, counted from 1.
func nearestRank(values int, q float64) int { return int(math.Ceil(q*float64(values) - 1e-9)) }
