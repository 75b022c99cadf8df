package route

import (
	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/replication/peer"
	"github.com/grouplog/grouplog/internal/replication/replica"
)

// reader returns the node to ask first for a shard's tables, or 0. That is the leader, which also serves the regions' own tablets,
// so that a region takes room in one node's caches and not in five. The fleet's region is too popular for one node.
func (r *Router) reader(id replica.ShardID) peer.NodeID {
	leader, led := r.host.Leader(id)
	if !led || id == placement.FleetShard || r.host.Holds(id) || leader == r.transport.Self() {
		return r.anyHolder(id)
	}
	return leader
}
