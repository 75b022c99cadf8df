package cluster

import (
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/replication/peer"
)

// When nearly every node is saturated, their queues come and go from one second to the next, and the node that looks best is only the
// next to be worst. A leader that moves then costs a stalled shard, cold caches and a hop for each upload, and relieves nobody.
// So leaders follow CPU only to nodes that have had room for a while. journal/steady-leaders.md has the figures.

const (
	// A node has room once it has stayed below fullFrom for roomAfter.
	roomAfter = 10 * time.Second
	// Among nodes that are all saturated, one is slow if its goroutines wait slowWait times as long for a core as is usual, until that is
	// under recoveredWait. A wait below harmlessWait says nothing.
	slowWait, recoveredWait = 3, 2
	harmlessWait            = 10 * time.Millisecond
	// lateReportLife is how long a node's last report stands in for those that come too late.
	lateReportLife = 10 * time.Second
)

// weighRoom corrects the pressures for the room that there is to move leaders to. It returns how much of their usual rise the penalties
// may have, and whether the cluster is overloaded: under a third of its nodes have room.
func (b *balancer) weighRoom(seen reports, now time.Time) (pace float64, overloaded bool) {
	var roomy, full, pressed int
	for id, pressure := range b.pressures {
		if seen.busy(id) >= fullFrom {
			b.fullAt[id] = now
			full++
		} else if now.Sub(b.fullAt[id]) >= roomAfter {
			roomy++
		}
		if pressure >= short {
			pressed++
		}
	}
	nodes := len(b.pressures)
	if 3*roomy >= nodes {
		// Many nodes' shards would swamp a few before their CPU shows it.
		return min(float64(roomy)/float64(max(2*pressed, 1)), 1), false
	}
	var waits []time.Duration
	for id := range b.pressures {
		waits = append(waits, seen[id].CoreWait)
	}
	slices.Sort(waits)
	usual := max(waits[(nodes-1)/2], harmlessWait)
	for id, pressure := range b.pressures {
		switch wait := seen[id].CoreWait; {
		case wait > slowWait*usual:
			b.pressures[id] = short
		case wait > recoveredWait*usual:
			b.pressures[id] = loaded
		case pressure == needed && now.Sub(b.fullAt[id]) >= roomAfter:
		case 3*(nodes-full) < nodes:
			b.pressures[id] = likeAll
		default: // room may be coming back
			b.pressures[id] = min(max(pressure, unloaded), loaded)
		}
	}
	return 1, true
}

// addLate fills in the last report of each node that is connected, but too busy to have answered in time. Were it taken for down,
// it would be on probation when it next answers, and lose all of its shards.
func (b *balancer) addLate(seen reports, connected func(peer.NodeID) bool, now time.Time) {
	for id := range seen {
		b.answeredAt[id] = now
	}
	for id, last := range b.last {
		if _, answered := seen[id]; !answered && connected(id) && now.Sub(b.answeredAt[id]) < lateReportLife {
			last.late = true
			seen[id] = last
		}
	}
}
