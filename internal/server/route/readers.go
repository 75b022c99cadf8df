package route

import (
	"math/rand/v2"

	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/replication/peer"
	"github.com/grouplog/grouplog/internal/replication/replica"
)

// reader returns the node to ask first for a shard's tables, or 0. That is the leader, which also serves the regions' own tablets,
// so that a region takes room in one node's caches and not in five. The fleet's region is too popular for one node.
// A holder in this site comes before a leader in another, since it saves a round trip between them, and before one that is short of CPU.
func (r *Router) reader(id replica.ShardID) peer.NodeID {
	leader, led := r.host.Leader(id)
	if !r.host.Holds(id) && (id == placement.FleetShard || !r.cluster.InThisSite(leader) || r.cluster.ShortOfCPU(leader)) {
		near := r.nearHolders(id)
		switch {
		case len(near) == 0:
		case id == placement.FleetShard:
			return near[rand.N(len(near))]
		default:
			return near[int(id)%len(near)]
		}
	}
	if !led || id == placement.FleetShard || r.host.Holds(id) || leader == r.transport.Self() {
		return r.anyHolder(id)
	}
	return leader
}
