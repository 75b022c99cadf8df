package costmodel

import (
	"cmp"
	"math"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
)

// Advice is the steps from the present layout to the cheapest one.
type Advice struct {
	// Cuts are boundaries to add and Joins boundaries to remove, each in order.
	Cuts, Joins      []record.Key
	Present, Advised Forecast
	// Forced reports that a group is past a limit, and Rejoins that a place which was cut can be whole again.
	Forced, Rejoins bool
}

const (
	// leastSaving is the share of a table's cost that a change must save to be made unasked.
	leastSaving = 0.03
	// syncsPerDevice is about how many of the sampled syncs one device accounts for, if it syncs once a day.
	syncsPerDevice = 10
)

// Worthwhile reports whether the advice should be followed even if nobody asked for it.
func (a *Advice) Worthwhile() bool {
	return a.Forced || a.Rejoins || a.Advised.Cost < (1-leastSaving)*a.Present.Cost
}

// Advise finds the cheapest layout that keeps the limits. A change must also pay for itself: see reluctance.
func (s *Survey) Advise() Advice {
	starts := s.search(s.reluctance())
	advice := Advice{Present: s.total(s.present()), Advised: s.total(starts)}
	for i := range s.cells {
		switch _, chosen := slices.BinarySearch(starts, i); {
		case chosen && !s.cells[i].existing:
			advice.Cuts = append(advice.Cuts, s.lows[i])
			g := &s.table[s.cells[i].group]
			advice.Forced = advice.Forced || s.Oversized(g) || s.Hot(g)
		case !chosen && s.cells[i].existing:
			advice.Joins = append(advice.Joins, s.lows[i])
			advice.Rejoins = advice.Rejoins || s.cells[i].byID
		}
	}
	return advice
}

// search returns the cells at which the cheapest layout's groups start. A boundary at a cell pays its toll.
func (s *Survey) search(tolls []float64) []int {
	n := len(s.cells)
	least, next := make([]float64, n+1), make([]int, n+1) // of the cells from i on
	for i := n - 1; i >= 0; i-- {
		least[i] = math.Inf(1)
		r := run{Survey: s}
		home := &s.table[s.cells[i].group]
		for j := i; j < n; j++ {
			c := &s.cells[j]
			if j > i && c.existing && s.table[c.group].KeepLow {
				break
			}
			r.extend(c)
			if j > i && !r.allowed(home, c.group != s.cells[i].group) {
				break
			}
			// Pieces cut by id get room to grow. The costs alone would cut a sliver off, which seldom changes.
			if byID := j+1 < n && s.cells[j+1].byID || s.cells[i].byID; byID && j > i && s.Oversized(home) && r.fill(r.bytes, r.raw) > 0.6 {
				continue
			}
			cost := r.forecast().Cost + least[j+1]
			if cost < least[i] {
				least[i], next[i] = cost, j+1
			}
			// Extending the group saves at most the cost of one boundary, so once it costs more than that above the best, no longer group can win.
			if j+1 < n && cost-least[i] > tolls[j+1]+s.Upkeep+r.syncs*(s.Asked+s.Frame+s.Changed)+r.all.full*s.context {
				break
			}
		}
		least[i] += tolls[i]
	}
	var starts []int
	for i := 0; i < n; i = next[i] {
		starts = append(starts, i)
	}
	return starts
}

// allowed reports whether the run, which starts in the group home, keeps the limits.
func (r *run) allowed(home *Group, merges bool) bool {
	fill := r.fill(r.bytes+r.context, r.raw)
	switch {
	case merges:
		return fill <= 0.5 && r.rate <= r.HotRate/4
	case r.Oversized(home) && fill > 0.9:
		return false
	default:
		return !r.Hot(home) || r.rate <= 0.7*home.Rate
	}
}

// reluctance is what stops flapping. A new boundary must earn more than it costs, and one that exists stays until it
// earns well under that, so noise in the sample moves nothing. It returns the toll at each cell.
func (s *Survey) reluctance() []float64 {
	groups := s.presentRuns()
	tolls := make([]float64, len(s.cells))
	for i := 1; i < len(s.cells); i++ {
		c := &s.cells[i]
		crossing := s.asking(func(word int) uint64 { return c.askers[word] & s.cells[i-1].askers[word] })
		full, sent := crossing.all.full, s.Frame+s.Changed
		if !c.existing {
			tolls[i] = s.placeToll(i) + 1.5*s.Upkeep + (crossing.syncs*s.Asked+crossing.busy*sent+full*(sent+s.context))/4
			continue
		}
		// Half of what a merge surely saves counts. Busy syncs may have found only one side changed.
		left, right := groups[c.group-1], groups[c.group]
		saved := s.Upkeep + crossing.syncs*s.Asked + full*(sent+min(s.context, 3*left.bytes, 3*right.bytes))
		// A device that holds only one side has to download the merged group.
		oneSided := s.asking(func(word int) uint64 { return left.asked[word] ^ right.asked[word] })
		tolls[i] = s.placeToll(i) - saved/2 - (oneSided.syncs-oneSided.all.full)/syncsPerDevice*(left.bytes+right.bytes)
	}
	return tolls
}

// asking adds up the needs whose bits are set.
func (s *Survey) asking(bits func(word int) uint64) asker {
	var c cell
	for word := range c.askers {
		c.askers[word] = bits(word)
	}
	r := run{Survey: s}
	r.extend(&c)
	return r.asker
}

// placeToll prefers boundaries between places, which some later need may end at, to those inside one.
func (s *Survey) placeToll(i int) float64 {
	if s.cells[i].byID {
		return 2 * s.Upkeep
	}
	return 0
}

// present returns the cells at which the present groups start.
func (s *Survey) present() (starts []int) {
	for i := range s.cells {
		if s.cells[i].existing {
			starts = append(starts, i)
		}
	}
	return starts
}

func (s *Survey) total(starts []int) (f Forecast) {
	for i, from := range starts {
		f.Add(s.run(from, s.end(starts, i)).forecast())
	}
	return f
}

func (s *Survey) end(starts []int, i int) int {
	if i+1 < len(starts) {
		return starts[i+1]
	}
	return len(s.cells)
}

// Use is how the sample uses one group.
type Use struct{ Syncs, Wasted float64 }

// Uses describes each present group.
func (s *Survey) Uses() (uses []Use) {
	for _, r := range s.presentRuns() {
		uses = append(uses, Use{r.syncs, r.forecast().Wasted})
	}
	return uses
}

func (s *Survey) presentRuns() (runs []*run) {
	starts := s.present()
	for i, from := range starts {
		runs = append(runs, s.run(from, s.end(starts, i)))
	}
	return runs
}

// MarkServed notes which of the surveyed sample's needs waste nothing once the advice is applied.
func (s *Survey) MarkServed(sample Sample, applied Advice) {
	for i := range sample {
		sample[i].Served = true
	}
	var some, missed [SampleSize / 64]uint64 // needs that overlap the group so far, and that skip records in it
	closeGroup := func() {
		for i := range sample {
			if some[i/64]&missed[i/64]&(1<<(i%64)) != 0 {
				sample[i].Served = false
			}
		}
		clear(some[:])
		clear(missed[:])
	}
	for i := range s.cells {
		c := &s.cells[i]
		_, cut := slices.BinarySearch(applied.Cuts, s.lows[i])
		if _, joined := slices.BinarySearch(applied.Joins, s.lows[i]); cut || c.existing && !joined {
			closeGroup()
		}
		for word, askers := range c.askers {
			some[word] |= askers
			if c.records > 0 {
				missed[word] |= ^askers
			}
		}
	}
	closeGroup()
}

// BestCut returns the cheapest boundary between places that leaves records of a group on both sides. In a group of
// one place it returns the middle, if the group has ByID and two records.
func (s *Survey) BestCut(group int) (cut record.Key, found bool) {
	starts := s.present()
	from, to := starts[group], s.end(starts, group)
	last, least, leastUneven := &s.cells[to-1], math.Inf(1), math.Inf(1)
	var middle record.Key
	for i := from + 1; i < to; i++ {
		if gap := s.cells[i].gap; gap == s.cells[from].gap || gap == last.gap+last.records {
			continue
		}
		left, right := s.run(from, i), s.run(i, to)
		if !s.cells[i].byID {
			if cost := left.forecast().Cost + right.forecast().Cost; cost < least {
				cut, least = s.lows[i], cost
			}
		} else if uneven := math.Abs(left.raw - right.raw); uneven < leastUneven {
			middle, leastUneven = s.lows[i], uneven
		}
	}
	cut = cmp.Or(cut, middle)
	return cut, cut != ""
}

// BestJoin returns whichever of a group's boundaries is cheaper to remove, unless KeepLow holds both. Limits are
// not applied, but a group within them is preferred.
func (s *Survey) BestJoin(group int) (join record.Key, found bool) {
	starts := s.present()
	least := math.Inf(1)
	for right := max(group, 1); right <= group+1 && right < len(starts); right++ {
		if s.table[right].KeepLow {
			continue
		}
		from, at, to := starts[right-1], starts[right], s.end(starts, right)
		both := s.run(from, to)
		cost := both.forecast().Cost - s.run(from, at).forecast().Cost - s.run(at, to).forecast().Cost - s.placeToll(at)
		if s.fill(both.bytes, both.raw) > 1 {
			cost += math.MaxFloat32
		}
		if cost < least {
			join, found, least = s.lows[at], true, cost
		}
	}
	return join, found
}
