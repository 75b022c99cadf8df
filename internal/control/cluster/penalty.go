package cluster

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/replication/peer"
	"github.com/grouplog/grouplog/internal/replication/replica"
)

// Bytes do not show that a machine is slow, cold or shared. Its CPU does. So a node that is short of it is given a penalty:
// a load that placement adds to its measured one, so that leaders move to other nodes. A penalty rises quickly and decays slowly.

const (
	// A node is short of CPU above shortFrom, if the others have shortGap more to spare. It has room again below unloadedBelow.
	shortFrom     = 0.7
	shortGap      = 0.15
	unloadedBelow = 0.5
	// A machine that has work waiting all the time still reads well below 1.
	saturatedFrom, fullFrom = 0.8, 0.9
	// Above swampedFrom its requests queue for a core, and its penalty rises swampedFactor times as fast.
	swampedFrom, swampedFactor = 1.1, 4
	// A penalty is in shares of a node's mean measured load. With fullPenalty it leads next to nothing,
	// and with mostPenalty not even if a third of the nodes have one.
	fullPenalty, mostPenalty = 2.0, 3.0
	// These are shares a second. A third of a node's leaders leave in one round, and all are back within about half a minute.
	penaltyRise = 0.25
	penaltyFall = 0.08
	// penaltyKept is for how many probations after a shortage none is taken off.
	penaltyKept = 3
	// A shortage without a queue counts once it has lasted leastShortage. Each run of the collector takes all cores for less than that.
	leastShortage = 2 * time.Second
)

type cpuPressure int

const (
	needed  cpuPressure = iota // it has much more room than the others, which have little
	likeAll                    // it has no room, and nor have the others
	unloaded
	loaded
	short
	swamped
)

// pressures compares each storage node that is up with the others. If all are equally busy, moving work helps none of them.
func pressures(view *placement.View, up func(peer.NodeID) bool, busy func(peer.NodeID) float64) map[peer.NodeID]cpuPressure {
	shares := map[peer.NodeID]float64{}
	for _, n := range view.Nodes {
		if n.Leads() && up(n.ID) {
			shares[n.ID] = busy(n.ID)
		}
	}
	// One long queue must not hide another, so none counts for more than the median.
	var total float64
	sorted := slices.Sorted(maps.Values(shares))
	counted := func(share float64) float64 { return min(share, max(sorted[(len(sorted)-1)/2], 1)) }
	for _, share := range sorted {
		total += counted(share)
	}
	all := map[peer.NodeID]cpuPressure{}
	for id, share := range shares {
		all[id] = pressureOf(share, (total-counted(share))/float64(max(len(shares)-1, 1)))
	}
	return all
}

func (r reports) busy(id peer.NodeID) float64 { return r[id].Busy }

// saturated reports whether most of the storage nodes that are up have no CPU to spare.
func (r reports) saturated(view *placement.View) bool {
	working := func(n placement.Node) bool { return n.Leads() && r.up(n.ID) }
	return placement.Count(view.Nodes, func(n placement.Node) bool { return working(n) && r.busy(n.ID) > saturatedFrom }) >= placement.Majority(placement.Count(view.Nodes, working))
}

func pressureOf(busy, mean float64) cpuPressure {
	// Queues vary far more than shares, so among nodes that all have one it takes a much longer one.
	gap := shortGap + 3*max(mean-fullFrom, 0)
	switch {
	case busy > swampedFrom && busy > mean+2*gap:
		return swamped
	case busy > shortFrom && busy > mean+gap:
		return short
	case busy > unloadedBelow && busy > mean+gap/3:
		return loaded
	case mean > saturatedFrom && busy < min(mean-shortGap, saturatedFrom):
		return needed
	}
	return unloaded
}

type penalty struct {
	share     float64
	keepUntil time.Time
	// shortSince is when the present shortage was first seen, and owed what it would have added before it came to count.
	shortSince time.Time
	owed       float64
}

func (b penalty) adjusted(s cpuPressure, pace float64, now time.Time, elapsed, probation time.Duration) penalty {
	seconds := min(elapsed, balanceEvery).Seconds()
	if s == swamped {
		seconds *= swampedFactor
	}
	if s < short {
		b.shortSince, b.owed = time.Time{}, 0
	}
	switch {
	case s >= short:
		b.shortSince, b.owed = cmp.Or(b.shortSince, now), b.owed+pace*penaltyRise*seconds
		if s == swamped || now.Sub(b.shortSince) >= leastShortage {
			b.share, b.owed, b.keepUntil = min(b.share+b.owed, mostPenalty), 0, now.Add(penaltyKept*probation)
		}
	case s == needed:
		b.share = max(min(b.share, fullPenalty)-penaltyRise*seconds, 0)
	case s == likeAll: // the usual leaders take least CPU in all
		b.share = max(min(b.share, fullPenalty)-penaltyFall*seconds, 0)
	case s == unloaded && now.After(b.keepUntil):
		b.share = max(b.share-penaltyFall*seconds, 0)
	}
	return b
}

// inheritedPenalty assumes that a node which leads fewer shards than usual had a penalty under the previous meta leader.
func inheritedPenalty(view *placement.View, led []replica.ShardStatus, keepUntil time.Time) map[peer.NodeID]penalty {
	usual, actual := map[peer.NodeID]float64{}, map[peer.NodeID]float64{}
	for shard, id := range placement.UsualLeaders(view) {
		if id != 0 {
			usual[id]++
			actual[led[shard].Leader]++
		}
	}
	inherited := map[peer.NodeID]penalty{}
	for id := range usual {
		inherited[id] = penalty{share: fullPenalty * max(1-actual[id]/usual[id], 0), keepUntil: keepUntil}
	}
	return inherited
}
