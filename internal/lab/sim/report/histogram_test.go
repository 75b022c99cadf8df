package report

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAHistogramsQuantilesAreNeverLowAndItStaysSmall(t *testing.T) {
	random, halves := rand.New(rand.NewPCG(1, 2)), [2]histogram{{}, {}}
	waits := []float32{failedSeconds}
	for range 1_000_000 {
		waits = append(waits, float32(3*random.ExpFloat64()-1)) // an allowance can make a wait negative
	}
	for i, wait := range waits {
		halves[i%2].add(bin{1, wait})
	}
	all := halves[0]
	all.join(halves[1])
	slices.Sort(waits)
	for _, q := range []float64{0.01, 0.2, 0.5, 0.99, 0.9999, 1} {
		exact := float64(waits[int(math.Ceil(q*float64(len(waits))))-1])
		if got := all.quantile(q); got < exact-1e-6 || got > exact+0.004*math.Abs(exact) {
			t.Errorf("the quantile %v is %v, and exactly %v", q, got, exact)
		}
	}
	if all.count() != len(waits) || len(all) > 10_000 {
		t.Errorf("it counts %d of %d waits, in %d bins", all.count(), len(waits), len(all))
	}
}
