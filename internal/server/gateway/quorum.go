package gateway

import (
	"time"

	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/replication/peer"
	"github.com/grouplog/grouplog/internal/replication/replica"
)

// electionTime is how long after its return a node may still be of no use to its shards.
const electionTime = 30 * time.Second

var (
	errCutOff    = wire.Refuse(wire.CodeUnavailable, "this node hears from too few of the others")
	errShardDown = wire.Refuse(wire.CodeUnavailable, "too few of the nodes that hold the region are up")
)

// HasQuorum reports whether a node hears from a majority of the meta shard. If not, its requests could only wait for their
// timeouts, with heartbeats that keep the devices from trying another node.
func HasQuorum(c *cluster.Cluster, transport *peer.Transport) bool {
	holders, alive := c.Holders(placement.MetaShard), 0
	for _, node := range holders {
		if node == transport.Self() || transport.Alive(node) {
			alive++
		}
	}
	return 2*alive > len(holders)
}

// shardIsDown reports whether a shard has lost its majority as all nodes see it, so that a device would do no better on another.
func (g *Gateway) shardIsDown(shard replica.ShardID) bool {
	s, all := g.survey.Load(), g.cluster.View().Placement
	if len(s.downAt) == 0 || int(shard) >= len(all) {
		return false
	}
	_, led := g.host.Leader(shard)
	lost := func(holders []peer.NodeID) bool {
		missing := placement.Count(holders, func(id peer.NodeID) bool {
			return s.downWithin(id, 0) && !g.transport.Alive(id) || !led && s.downWithin(id, electionTime)
		})
		return len(holders)-missing < placement.Majority(len(holders))
	}
	return lost(all[shard].Holders) && lost(all[shard].Wanted())
}
