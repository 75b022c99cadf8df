package gateway

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/replication/replica"
)

const (
	// A device uses what it is told at its next sync, so a shard stays hot well beyond its rush.
	demandHalfLife = time.Hour
	// leastHot syncs would keep one node busy for a moment if they came together.
	leastHot = 500
)

// demand counts a node's recent syncs by their home shard.
type demand struct {
	grown atomic.Bool // since the last survey

	mu      sync.Mutex
	syncs   map[replica.ShardID]float64
	decayed time.Time
}

func (d *demand) add(home replica.ShardID) {
	d.grown.Store(true)
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.syncs == nil {
		d.syncs = map[replica.ShardID]float64{}
	}
	d.decayLocked()
	d.syncs[home]++
}

func (d *demand) decayLocked() {
	now := clock.Now()
	if elapsed := now.Sub(d.decayed).Abs(); elapsed >= time.Minute {
		d.decayed = now
		for shard := range d.syncs {
			d.syncs[shard] *= math.Exp2(-elapsed.Seconds() / demandHalfLife.Seconds())
		}
	}
}

func (d *demand) read() map[replica.ShardID]int {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.decayLocked()
	syncs := map[replica.ShardID]int{}
	for shard, count := range d.syncs {
		if count >= 1 {
			syncs[shard] = int(math.Round(count))
		}
	}
	return syncs
}

// hotShards returns those that are home to over half of a node's even share of the syncs, given each node's counts.
func hotShards(counts []map[replica.ShardID]int, nodes int) map[replica.ShardID]bool {
	sums, total := map[replica.ShardID]int{}, 0
	for _, syncs := range counts {
		for shard, count := range syncs {
			sums[shard] += count
			total += count
		}
	}
	hot := map[replica.ShardID]bool{}
	for shard, sum := range sums {
		if sum >= leastHot && sum*2*nodes > total {
			hot[shard] = true
		}
	}
	return hot
}
