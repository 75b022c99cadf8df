package replica

import (
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/lab/bubble"
	"github.com/grouplog/grouplog/internal/replication/peer/peertest"
)

func TestTheSuccessorIsElectedUnlessItIsShortOfCPU(t *testing.T) {
	const usual, successor = 1, 4
	for _, short := range []NodeID{2, successor} {
		bubble.Test(t, func(t *testing.T) {
			c := newClusterOn(t, peertest.NewDistantNetwork(10*time.Millisecond), 5, 5, 10, func(cfg *Config) {
				cfg.PreferredLeaders = func(ShardID) (NodeID, NodeID) { return usual, successor }
			})
			for _, shard := range c.shards {
				c.must(c.node(usual).TransferLeader(c.ctx, shard, usual))
			}
			for _, n := range c.nodes() {
				n.Deprioritize([]NodeID{short})
			}
			time.Sleep(time.Second)
			c.network.Cut(usual, 2, 3, 4, 5)
			time.Sleep(5 * time.Second)
			for _, shard := range c.shards {
				if leader, _ := c.node(3).Leader(shard); leader <= usual || (leader == successor) == (short == successor) {
					t.Errorf("with node %d short of CPU, node %d leads shard %d", short, leader, shard)
				}
			}
		})
	}
}
