package placement

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/grouplog/grouplog/internal/replication/peer"
)

// A tablet goes first to the node that led its home shard at its last sync, hours or weeks ago. So each shard has a
// usual leader, which depends on the view alone, and returns to it after every restart, crash or storm.

// UsualLeaders returns each shard's usual leader. The meta shard has none.
func UsualLeaders(view *View) []peer.NodeID {
	near := func(id peer.NodeID) bool {
		n, _ := view.Node(id)
		return n.Leads() && !view.Far(n)
	}
	staying := func(shard int, id peer.NodeID) bool {
		n, _ := view.Node(id)
		return n.Leads() && (!view.Far(n) || !slices.ContainsFunc(view.Placement[shard].Holders, near))
	}
	usual := make([]peer.NodeID, len(view.Placement))
	for shard := int(FleetShard); shard < len(usual); shard++ {
		// Starting from a hash, a replica that moves changes few other shards' leaders.
		var highest uint64
		for _, id := range view.Placement[shard].Holders {
			if rank := rank(shard, id); rank >= highest && staying(shard, id) {
				usual[shard], highest = id, rank
			}
		}
	}
	evenOut(view, usual, nil, slices.Repeat([]float64{1}, len(usual)), 0, staying)
	return usual
}

func rank(shard int, id peer.NodeID) uint64 { return rand.NewPCG(uint64(shard), uint64(id)).Uint64() }

// PlanLeaders returns the leaderships to hand over, by shard. leaders has zero for a shard with none,
// and able says whether a node could lead a shard now. penalty is counted on top of a node's load, in shares of the mean.
// Unless it is nil, it names all the nodes that are up.
func PlanLeaders(view *View, rates []float64, penalty map[peer.NodeID]float64, leaders []peer.NodeID, able func(shard int, id peer.NodeID) bool) map[int]peer.NodeID {
	weights, measured := weigh(rates)
	up := func(id peer.NodeID) bool {
		_, named := penalty[id]
		return named || penalty == nil
	}
	mean := measured / float64(max(1, Count(view.Nodes, func(n Node) bool { return n.Leads() && up(n.ID) })))
	margin := slack * mean
	// It is in proportion to the measured load, since shards that are idle relieve nobody by moving.
	extra := map[peer.NodeID]float64{}
	for id, share := range penalty {
		extra[id] = share * mean
	}
	movable := func(shard int, to peer.NodeID) bool {
		return leaders[shard] != 0 && view.Placement[shard].Target == nil && able(shard, to)
	}
	usual, plan := UsualLeaders(view), slices.Clone(leaders)
	for shard, id := range usual {
		if id != 0 && movable(shard, id) {
			plan[shard] = id
		}
	}
	successors := sync.OnceValue(func() []peer.NodeID { return Successors(view, usual) })
	for shard, id := range usual {
		if id != 0 && !up(id) && successors()[shard] != 0 && movable(shard, successors()[shard]) {
			plan[shard] = successors()[shard]
		}
	}
	evenOut(view, plan, extra, weights, 0, func(shard int, to peer.NodeID) bool { return to == leaders[shard] && !up(usual[shard]) })
	// Load is evened out first with the shards that cannot return, then by leaving shards where they are, and last by
	// sending them away. The last needs a wider gap, so that noise moves nothing.
	away := func(shard int, to peer.NodeID) bool { return plan[shard] != usual[shard] && movable(shard, to) }
	evenOut(view, plan, extra, weights, margin/2, away)
	evenOut(view, plan, extra, weights, margin/2, func(shard int, to peer.NodeID) bool {
		if to != leaders[shard] {
			return false
		}
		n, _ := view.Node(to)
		return !view.Far(n) || able(shard, to) // a far site that is not needed would always seem to have room
	})
	evenOut(view, plan, extra, weights, margin, away)
	evenOut(view, plan, extra, weights, margin, movable)

	moves := map[int]peer.NodeID{}
	for shard, id := range plan {
		if id != leaders[shard] {
			moves[shard] = id
		}
	}
	return moves
}

// evenOut changes leaders, by the moves that are allowed, for as long as that evens out the nodes' load.
func evenOut(view *View, leaders []peer.NodeID, extra map[peer.NodeID]float64, weights []float64, margin float64, allowed func(shard int, to peer.NodeID) bool) {
	load := map[peer.NodeID]float64{}
	maps.Copy(load, extra)
	for shard, id := range leaders {
		load[id] += weights[shard]
	}
	for {
		var bestGain float64
		var bestShard int
		var bestTo peer.NodeID
		for shard, from := range leaders {
			for _, to := range view.Placement[shard].Holders {
				// The lightest shards go first: a handover costs a busy shard most.
				gain := evening(load[from], load[to], weights[shard], margin) / weights[shard]
				if from != 0 && gain > bestGain && allowed(shard, to) {
					bestGain, bestShard, bestTo = gain, shard, to
				}
			}
		}
		if bestGain == 0 {
			return
		}
		load[leaders[bestShard]] -= weights[bestShard]
		load[bestTo] += weights[bestShard]
		leaders[bestShard] = bestTo
	}
}
