// Package workload generates what a scenario describes: records, tablets, writes and floors.
//
// Everything is a pure function of the scaled scenario. Each region's writes and each tablet come from a random stream
// of their own, so any machine can generate any part without the rest. A write holds no value: that is derived
// from a seed when needed and never stored. Times count from time 0; the history's are negative.
package workload

import (
	"math"
	"time"

	"github.com/grouplog/grouplog/internal/lab/sim/scenario"
)

// Reference is the region number of the reference records. They have the type ReferenceType, and all lie in cell 0.
const Reference = -1

// Workload is one scenario, ready to be asked about. It is safe for concurrent use.
type Workload struct {
	*scenario.Scenario
	Tablets []Tablet

	types         []valueType // the scenario's, then the reference type
	byWeight      weights     // regions outside the hot area
	byType        weights
	byOp          weights
	byArrival     weights
	editors       [][]int32       // for each region, the tablets whose edits go there
	dispatched    map[int][]Write // by region, in time order
	history       period
	window        period
	day           period // see DayWrites
	placeWidth    int
	historyLength time.Duration
	windows       []lazyWindow // by region, from Reference
}

// period says how many writes of one period fall to each region.
type period struct {
	background []int
	reference  int
	storm      int // in the whole hot area
}

// New draws the tablets and shares the writes out among the regions.
func New(s *scenario.Scenario) *Workload {
	w := &Workload{Scenario: s, byOp: newWeights(s.Writes.Mix), byArrival: newWeights(s.Arrival.Curve)}
	w.placeWidth = digits(uint64(s.Data.Cells - 1))
	w.historyLength = s.History()
	w.makeTypes()
	w.byWeight = newWeights(w.regionWeights())
	edits, hotEdits := w.drawTablets()

	day := 24 * time.Hour
	w.history = w.sharePeriod(historyCounts, s.Writes.HistoryPerDay, s.History().Seconds()/day.Seconds(), 0, 0)
	w.window = w.sharePeriod(windowCounts, s.Writes.OfficePerDay, s.Arrival.WindowSeconds/day.Seconds(), edits, hotEdits)
	w.dispatched = w.drawDispatch()
	w.day = w.sharePeriod(dayCounts, s.Writes.HistoryPerDay, w.DayStretch().Seconds()/min(s.Scale, 1)/day.Seconds(), 0, 0)
	w.windows = make([]lazyWindow, s.Data.Regions-Reference)
	return w
}

// IsHot reports whether a region is in the hot area.
func (w *Workload) IsHot(region int) bool { return region >= 0 && region < w.Hot.Regions }

// Regions returns the region numbers that fall to a part. Reference falls to part 0.
func (w *Workload) Regions(p Part) []int {
	var regions []int
	if p.Index == 0 {
		regions = append(regions, Reference)
	}
	for region := range w.Data.Regions {
		if p.Has(region) {
			regions = append(regions, region)
		}
	}
	return regions
}

// TabletsOf returns the tablets that fall to a part.
func (w *Workload) TabletsOf(p Part) []*Tablet {
	var tablets []*Tablet
	for i := range w.Tablets {
		if p.Has(i) {
			tablets = append(tablets, &w.Tablets[i])
		}
	}
	return tablets
}

// Part is one machine's share of the regions and tablets: number Index of Count. The zero value is everything.
type Part struct{ Index, Count int }

// Has reports whether a region or tablet number falls to this part.
func (p Part) Has(number int) bool { return number%max(p.Count, 1) == p.Index }

func (w *Workload) regionWeights() []float64 {
	weight := make([]float64, w.Data.Regions)
	for block := 0; block < len(weight); block += 10 {
		for i, rank := range w.stream(regionRanks, block).Perm(10) {
			// If every region is hot, they have to stand in for the others too.
			if region := block + i; region < len(weight) && (!w.IsHot(region) || w.Hot.Regions == len(weight)) {
				weight[region] = math.Pow(float64(rank+1), -w.Fleet.Skew)
			}
		}
	}
	return weight
}

// homeChance is the chance that a freshly drawn home region is this one.
func (w *Workload) homeChance(region int) float64 {
	chance := w.byWeight.chance(region)
	if w.Hot.Regions > 0 {
		chance *= 1 - w.Hot.TabletShare
	}
	if w.IsHot(region) {
		chance += w.Hot.TabletShare / float64(w.Hot.Regions)
	}
	return chance
}

// sharePeriod deals a period's background writes to the regions, as drawing a home region for each would, and sizes
// the storm feed. The tablets' edits count towards the feed.
func (w *Workload) sharePeriod(purpose purpose, perTabletDay, days float64, edits, hotEdits int) period {
	total := scenario.Round(perTabletDay * float64(w.Fleet.Tablets) * days)
	p := period{background: make([]int, w.Data.Regions)}
	if w.Reference.Records > 0 {
		p.reference = scenario.Round(w.Reference.WritesPerDay * days)
	}
	random, left, chanceLeft, hot := w.stream(purpose, 0), total, 1.0, hotEdits
	for region := range p.background {
		chance, n := w.homeChance(region), left
		if region < len(p.background)-1 && chance < chanceLeft {
			n = binomial(random, left, chance/chanceLeft)
		}
		p.background[region], left, chanceLeft = n, left-n, chanceLeft-chance
		if w.IsHot(region) {
			hot += n
		}
	}
	if share := w.Hot.WriteShare; w.Hot.Regions > 0 {
		p.storm = max(0, scenario.Round((share*float64(total+edits)-float64(hot))/(1-share)))
	}
	return p
}

// stormIn is a hot region's part of the storm feed.
func (w *Workload) stormIn(p period, region int) int {
	if !w.IsHot(region) {
		return 0
	}
	return (p.storm + region) / w.Hot.Regions
}
