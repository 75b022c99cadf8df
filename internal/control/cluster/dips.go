package cluster

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// A node counts what was stamped during its absence as stamped when it left. That is too late only if the cluster's time has
// fallen meanwhile, so nodes pass such periods on. They pass on nothing else, or one node's absence would delay every erasure.

const maxDips = 64

// dip is a period in which the cluster's time ran from FromMS to ToMS, although it had been at PeakMS before.
// It was over by EndMS on a timeline's monotonic clock. PeakMS and FromMS name it.
type dip struct {
	PeakMS int64 `json:"peak_ms"`
	FromMS int64 `json:"from_ms"`
	ToMS   int64 `json:"to_ms"`
	EndMS  int64 `json:"end_ms"`
}

// dips are never modified.
type dips []dip

// dipsUntil returns the timeline's dips up to a moment in its last stretch.
func (t timeline) dipsUntil(ms int64) (found dips) {
	peak := int64(math.MinInt64)
	for i, s := range t {
		from, to := s.OffsetMS+s.SinceMS, s.OffsetMS+max(ms, s.SinceMS)
		if i+1 < len(t) {
			to = s.OffsetMS + t[i+1].SinceMS
		}
		if from < peak {
			found = append(found, dip{peak, from, min(to, peak), min(to, peak) - s.OffsetMS})
		}
		peak = max(peak, to)
	}
	return found
}

func (d dips) countedFrom(moment time.Duration) dips {
	moved := slices.Clone(d)
	for i := range moved {
		moved[i].EndMS -= moment.Milliseconds()
	}
	return moved
}

// lowestSince returns the lowest time that any dip has shown from a moment on.
func (d dips) lowestSince(ms int64) int64 {
	lowest := int64(math.MaxInt64)
	for _, one := range d {
		if ms <= one.EndMS {
			lowest = min(lowest, max(one.FromMS, one.ToMS-(one.EndMS-ms)))
		}
	}
	return lowest
}

// joinDips keeps the fullest account of each dip, and of those the one that has missed least of the time since.
// It makes room by joining the oldest, which makes nothing older.
func joinDips(lists ...dips) dips {
	byName := func(a, b dip) int { return cmp.Or(cmp.Compare(a.PeakMS, b.PeakMS), cmp.Compare(a.FromMS, b.FromMS)) }
	all := slices.Concat(lists...)
	slices.SortFunc(all, func(a, b dip) int {
		return cmp.Or(byName(a, b), cmp.Compare(b.ToMS, a.ToMS), cmp.Compare(a.EndMS, b.EndMS))
	})
	all = slices.CompactFunc(all, func(a, b dip) bool { return byName(a, b) == 0 })
	slices.SortStableFunc(all, func(a, b dip) int { return cmp.Compare(a.EndMS, b.EndMS) })
	for ; len(all) > maxDips; all = all[1:] {
		lowest := min(all[0].FromMS, all[1].FromMS)
		all[1] = dip{all[1].FromMS, lowest, lowest, all[1].EndMS} // under a new name, so that neither part replaces it
	}
	return all
}
