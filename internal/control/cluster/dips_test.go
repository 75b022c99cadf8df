package cluster

import (
	"math/rand/v2"
	"testing"
	"time"
)

// In each hour one node of three may be down, the others may restart, and all clocks may jump.
func TestNoAbsenceAndNoJumpMakesAStampOlder(t *testing.T) {
	for seed := range uint64(20) {
		random, zero := rand.New(rand.NewPCG(seed, 1)), time.Unix(1e9, 0)
		var nodes [3]struct {
			past    *pastTime
			saved   pastRecord
			running time.Duration
		}
		var stamps []int64
		var skew time.Duration
		for hour := range 300 {
			if random.IntN(4) == 0 {
				skew = time.Duration(random.IntN(2000)-1000) * time.Hour
			}
			now, order := zero.Add(time.Duration(hour)*time.Hour+skew), random.Perm(3)
			up := order[:2+random.IntN(2)]
			for rank, i := range order {
				if n := &nodes[i]; n.past == nil || rank >= len(up) || random.IntN(4) == 0 {
					n.past, n.running = &pastTime{saved: n.saved.Stretches, dips: n.saved.Dips}, 0
				}
			}
			for _, i := range up {
				nodes[i].past.observe(now, nodes[i].running)
			}
			stamps = append(stamps, now.UnixMilli())
			for _, i := range up {
				n := &nodes[i]
				for _, other := range up {
					if other != i {
						n.past.hear(nodes[other].past.record(nodes[other].running), n.running)
					}
				}
				age := random.IntN(hour+1) >> random.IntN(6)
				lowest := n.past.lowestSince((n.running - time.Duration(age)*time.Hour).Milliseconds())
				for made := hour - age; made <= hour; made++ {
					if stamps[made] < lowest {
						t.Fatalf("seed %d: in hour %d, node %d takes the stamp of hour %d for over %d hours old", seed, hour, i, made, age)
					}
				}
			}
			for _, i := range up {
				n := &nodes[i]
				n.saved, n.running = n.past.record(n.running), n.running+time.Hour
			}
		}
	}
}

func TestAPeersAbsenceDelaysNothingAfterADip(t *testing.T) {
	zero, steady := time.Unix(1e9, 0), new(pastTime)
	steady.observe(zero, 0)
	steady.observe(zero.Add(-99*time.Hour), time.Hour)
	steady.observe(zero.Add(2*time.Hour), 2*time.Hour)
	saved := steady.record(3 * time.Hour)
	returned := &pastTime{saved: saved.Stretches, dips: saved.Dips}
	returned.observe(zero.Add(50*time.Hour), 0)
	steady.hear(returned.record(0), 50*time.Hour)
	if got, want := time.UnixMilli(steady.lowestSince(40*time.Hour.Milliseconds())), zero.Add(40*time.Hour); !got.Equal(want) {
		t.Errorf("ten hours ago is %v, want %v", got, want)
	}
}
