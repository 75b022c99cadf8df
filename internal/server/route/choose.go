package route

import (
	"math/rand/v2"
	"slices"

	"github.com/grouplog/grouplog/internal/replication/peer"
	"github.com/grouplog/grouplog/internal/replication/replica"
)

// choose returns the node to ask, or 0.
func (r *Router) choose(id replica.ShardID, leader bool) peer.NodeID {
	if leader {
		node, _ := r.host.Leader(id)
		return node
	}
	if !r.host.Holds(id) {
		if near := r.nearHolders(id); len(near) > 0 {
			return near[rand.N(len(near))]
		}
	}
	return r.anyHolder(id)
}

// nearHolders is otherHolders within this node's site, but for those that are short of CPU.
func (r *Router) nearHolders(id replica.ShardID) []peer.NodeID {
	return slices.DeleteFunc(r.otherHolders(id), func(node peer.NodeID) bool { return !r.cluster.InThisSite(node) || r.cluster.ShortOfCPU(node) })
}

// anyHolder returns this node if it has a replica, or else another that does, or 0.
func (r *Router) anyHolder(id replica.ShardID) peer.NodeID {
	if r.host.Holds(id) {
		return r.transport.Self()
	}
	if others := r.otherHolders(id); len(others) > 0 {
		return others[rand.N(len(others))]
	}
	return 0
}

// holderAfter is anyHolder, but avoids a node that has just failed to answer. A replica that has been rebuilt may take many seconds to redo a trim.
func (r *Router) holderAfter(id replica.ShardID, failed peer.NodeID) peer.NodeID {
	return avoid(failed, r.anyHolder(id), r.otherHolders(id))
}

// avoid returns the preferred node, unless that has failed and there is another.
func avoid(failed, preferred peer.NodeID, others []peer.NodeID) peer.NodeID {
	others = slices.DeleteFunc(others, func(other peer.NodeID) bool { return other == failed })
	if preferred != failed || len(others) == 0 {
		return preferred
	}
	return others[rand.N(len(others))]
}

func (r *Router) otherHolders(id replica.ShardID) []peer.NodeID {
	return slices.DeleteFunc(slices.Clone(r.cluster.Holders(id)), func(node peer.NodeID) bool {
		return node == r.transport.Self() || !r.transport.Alive(node) || r.cluster.View().BreaksTies(node)
	})
}
