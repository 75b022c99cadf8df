package placement

import (
	"cmp"
	"slices"

	"github.com/grouplog/grouplog/internal/replication/peer"
)

// Successors returns, for each shard, the node that leads it while its usual leader is down, or zero. Tablets try that one second,
// so their uploads need no forwarding. It is in another site or zone where it can be, and the survivors of one lead equally many.
func Successors(view *View, usual []peer.NodeID) []peer.NodeID {
	candidates, bySite := make([][]peer.NodeID, len(usual)), map[string][]int{}
	for shard, id := range usual {
		if leader, found := view.Node(id); found {
			site := cmp.Or(leader.Site(), leader.Zone)
			candidates[shard], bySite[site] = leastCrowded(view, view.Placement[shard].Holders, leader), append(bySite[site], shard)
		}
	}
	successors := make([]peer.NodeID, len(usual))
	for _, shards := range bySite {
		after, handed := slices.Clone(usual), map[[2]peer.NodeID]int{}
		shards = slices.DeleteFunc(shards, func(shard int) bool { return len(candidates[shard]) == 0 })
		for _, shard := range shards { // the loss of one node spreads too
			from := usual[shard]
			after[shard] = slices.MinFunc(candidates[shard], func(a, b peer.NodeID) int {
				return cmp.Or(handed[[2]peer.NodeID{from, a}]-handed[[2]peer.NodeID{from, b}], cmp.Compare(rank(shard, b), rank(shard, a)))
			})
			handed[[2]peer.NodeID{from, after[shard]}]++
		}
		evenOut(view, after, nil, slices.Repeat([]float64{1}, len(after)), 0, func(shard int, to peer.NodeID) bool {
			return after[shard] != usual[shard] && slices.Contains(candidates[shard], to)
		})
		for _, shard := range shards {
			successors[shard] = after[shard]
		}
	}
	return successors
}

// leastCrowded returns the other holders that may lead, and are least likely to fail together with the leader.
func leastCrowded(view *View, holders []peer.NodeID, leader Node) (best []peer.NodeID) {
	var least Crowding
	for _, id := range holders {
		n, _ := view.Node(id)
		switch crowding := (Crowding{}).With(leader, n); {
		case id == leader.ID || !n.Leads():
		case best == nil || crowding.Compare(least) < 0:
			best, least = []peer.NodeID{id}, crowding
		case crowding == least:
			best = append(best, id)
		}
	}
	return best
}
