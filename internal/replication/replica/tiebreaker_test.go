package replica

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/lab/bubble"
	"github.com/grouplog/grouplog/internal/replication/peer/peertest"
)

const tieBreaker NodeID = 5

// twoSitesAndATieBreaker is threeSites, with round trips of 20 to 40 ms.
func twoSitesAndATieBreaker(t *testing.T) *testCluster {
	return newClusterOn(t, peertest.NewDistantNetwork(20*time.Millisecond), 5, 5, 6, func(cfg *Config) {
		threeSites(cfg)
		shortLog(cfg)
		cfg.TieBreaker = cfg.Transport.Self() == tieBreaker
	})
}

func (c *testCluster) termsWon(id NodeID) uint64 {
	status := c.node(id).Status()
	return status.Elections + status.Handovers
}

func TestATieBreakerLeadsNothingWhileAnotherNodeCan(t *testing.T) {
	faults := map[string]func(*testCluster){
		"killed": func(c *testCluster) { c.kill(1, 2) },
		"silent": func(c *testCluster) {
			c.network.Cut(1, 3, 4, 5)
			c.network.Cut(2, 3, 4, 5)
		},
		"stopped beside unfit nodes": func(c *testCluster) {
			c.node(3).SetUnfit("its port is closed")
			c.node(4).SetDraining(true)
			for _, id := range []NodeID{1, 2} {
				c.must(c.node(id).HandOver(c.ctx))
				c.kill(id)
			}
		},
	}
	for name, fault := range faults {
		runVirtual(t, name, func(t *testing.T) {
			c := twoSitesAndATieBreaker(t)
			time.Sleep(time.Second)
			before := c.termsWon(tieBreaker)
			fault(c)
			time.Sleep(2 * time.Second)
			c.expectLed(3, 4)
			if won := c.termsWon(tieBreaker) - before; won > 0 {
				t.Errorf("the tie-breaker has won %d terms", won)
			}
		})
	}
}

func TestATieBreakerBringsSurvivorsUpToDateAndHandsOver(t *testing.T) {
	for _, size := range []int{10, 100 << 10} { // the larger needs snapshots
		runVirtual(t, fmt.Sprint(size), func(t *testing.T) {
			c := twoSitesAndATieBreaker(t)
			c.kill(3, 4)
			c.fill("missed", 10, size)
			c.kill(1, 2)
			c.start(3, 4)
			for range 3000 {
				time.Sleep(time.Millisecond)
				if _, err := c.node(tieBreaker).Propose(c.ctx, 0, []byte("item")); !errors.Is(err, ErrNotLeader) || c.node(tieBreaker).Leading(0) {
					t.Fatalf("the tie-breaker takes work: %v", err)
				}
			}
			c.expectLed(3, 4)
			c.expect(10, 3, 4)
			if won, snapshots := c.termsWon(tieBreaker), c.node(3).Status().Snapshots; won < uint64(len(c.shards)) || size > 10 && snapshots == 0 {
				t.Errorf("the tie-breaker has won %d terms, and node 3 took %d snapshots", won, snapshots)
			}
		})
	}
}

func TestALeaderWhoseDiskHangsPassesOverTheTieBreaker(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := twoSitesAndATieBreaker(t)
		c.must(c.node(1).TransferLeader(c.ctx, 0, 1))
		before := c.termsWon(tieBreaker)
		c.hangDisk(1)
		c.expectLed(2, 3, 4)
		if err := c.node(2).TransferLeader(c.ctx, 0, tieBreaker); !errors.Is(err, ErrNotHeld) || c.termsWon(tieBreaker) != before {
			t.Errorf("the tie-breaker has been handed a shard: %v", err)
		}
	})
}
