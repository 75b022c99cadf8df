package replica

import (
	"fmt"
	"testing"

	"github.com/grouplog/grouplog/internal/lab/bubble"
)

// swappingCluster has five voters, and node 6 in a swap with node 1.
func swappingCluster(t *testing.T, leader NodeID) *testCluster {
	c := newCluster(t, 6, 5, 1, func(cfg *Config) {
		cfg.Replaced = func(_ ShardID, by NodeID) NodeID { return NodeID(bit(by == 6)) }
	})
	c.must(c.node(1).TransferLeader(c.ctx, 0, leader))
	c.put(0, "before", 0)
	c.must(c.node(1).AddReplica(c.ctx, 0, 6))
	c.expect(1, c.ids...)
	return c
}

func TestASwapSurvivesTheLossOfAnySite(t *testing.T) {
	for _, site := range [][]NodeID{{1, 2, 6}, {3, 4}, {5}} {
		runVirtual(t, fmt.Sprint(site), func(t *testing.T) {
			c := swappingCluster(t, site[0])
			c.kill(c.ids...)
			c.start(c.others(site...)...)
			c.put(0, "meanwhile", 0)
			c.expect(2, c.others(site...)...)
		})
	}
}

func TestOneSideOfASwapDecidesNothing(t *testing.T) {
	for _, down := range [][]NodeID{{1, 2, 3}, {6, 2, 3}} {
		runVirtual(t, fmt.Sprint(down), func(t *testing.T) {
			c := swappingCluster(t, 2)
			c.kill(down...)
			c.never("a majority of only the old or the new voters serves", func() bool { return len(c.leading(0)) > 0 || c.answers(4, 0) })
		})
	}
}

func TestASwapEndsEitherWay(t *testing.T) {
	for _, removed := range []NodeID{1, 6} {
		for _, leader := range []NodeID{1, 2, 6} {
			runVirtual(t, fmt.Sprint(removed, " under ", leader), func(t *testing.T) {
				c := swappingCluster(t, 2)
				c.must(c.node(2).TransferLeader(c.ctx, 0, leader))
				c.must(c.node(2).RemoveReplica(c.ctx, 0, removed))
				c.eventually("the replica is deleted", func() bool { return c.node(removed).replicaID(0) == 0 })
				c.expect(1, c.others(removed)...)
				c.kill(removed, 2, 3) // so the one that stays must have a vote of its own
				c.put(0, "after", 0)
				c.expect(2, c.others(removed, 2, 3)...)
			})
		}
	}
}

func TestASwapIsUndoneIfItsNewVoterLosesItsDisk(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := swappingCluster(t, 2)
		c.kill(6)
		c.must(c.disk(6).RemoveAll(logDir))
		c.start(6)
		c.eventually("the swap ends", func() bool { return len(c.state(2).Members) == 5 })
		c.expect(1, c.others(6)...)
	})
}
