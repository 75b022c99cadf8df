package workload

import (
	"math"
	"math/rand/v2"
	"sort"
)

// purpose keeps the random streams apart.
type purpose uint64

const (
	regionRanks purpose = iota + 1
	historyCounts
	windowCounts
	historyWrites
	windowWrites
	historyStorm
	windowStorm
	stormOrder
	tabletDraws
	tabletEdits
	startingValues
	fixedText
	regionRecords
	floorSamples
	tabletPhotos
	tabletCalls
	dispatchWrites
	noticeValues
	dayCounts
	dayWrites
)

func (w *Workload) seed(p purpose, number int) uint64 {
	return mix(mix(mix(uint64(w.Seed))+uint64(p)) + uint64(number))
}

func (w *Workload) stream(p purpose, number int) *rand.Rand {
	seed := w.seed(p, number)
	return rand.New(rand.NewPCG(seed, mix(seed)))
}

// golden is the step between SplitMix64's states.
const golden = 0x9e3779b97f4a7c15

// mix is SplitMix64's output for the state x.
func mix(x uint64) uint64 {
	x += golden
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// weights holds running totals that end at 1.
type weights []float64

func newWeights(each []float64) weights {
	totals := make(weights, len(each))
	var sum float64
	for i, weight := range each {
		sum += weight
		totals[i] = sum
	}
	for i := range totals {
		totals[i] /= sum
	}
	return totals
}

// pick maps u in [0, 1) to an index.
func (t weights) pick(u float64) int {
	return sort.Search(len(t)-1, func(i int) bool { return u < t[i] })
}

func (t weights) chance(i int) float64 {
	if i == 0 {
		return t[0]
	}
	return t[i] - t[i-1]
}

// spread maps u in [0, 1) to [0, 1), keeping order, so that equal slices are hit by weight.
func (t weights) spread(u float64) float64 {
	i := t.pick(u)
	return (float64(i+1) - (t[i]-u)/t.chance(i)) / float64(len(t))
}

// binomial draws the successes in n trials: exactly while few are expected, and from the normal curve beyond that.
func binomial(random *rand.Rand, n int, chance float64) int {
	if chance > 0.5 {
		return n - binomial(random, n, 1-chance)
	}
	if mean := float64(n) * chance; mean > 100 {
		return min(n, max(0, int(math.Round(mean+random.NormFloat64()*math.Sqrt(mean*(1-chance))))))
	}
	successes := 0
	for trial := 0.0; chance > 0; successes++ {
		trial += math.Floor(random.ExpFloat64()/-math.Log1p(-chance)) + 1
		if trial > float64(n) {
			break
		}
	}
	return successes
}

// ascending yields a given number of uniform draws from [0, 1) in rising order, without storing them.
type ascending struct {
	left int
	last float64
}

func (a *ascending) next(random *rand.Rand) float64 {
	a.last -= (1 - a.last) * math.Expm1(-random.ExpFloat64()/float64(a.left))
	a.last = min(a.last, math.Nextafter(1, 0))
	a.left--
	return a.last
}
