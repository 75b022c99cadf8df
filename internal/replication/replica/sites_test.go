package replica

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/grouplog/grouplog/internal/lab/bubble"
	"github.com/grouplog/grouplog/internal/replication/peer/peertest"
)

// threeSites has nodes 1 and 2, 3 and 4, and 5.
func threeSites(cfg *Config) {
	cfg.Site = func(id NodeID) (string, bool) { return fmt.Sprint((id - 1) / 2), true }
}

func (c *testCluster) elections() (count uint64) {
	for _, n := range c.nodes() {
		count += n.Status().Elections
	}
	return count
}

// Round trips take 100 to 200 ms.
func distantCluster(t *testing.T) *testCluster {
	c := newClusterOn(t, peertest.NewDistantNetwork(100*time.Millisecond), 5, 5, 10, threeSites)
	time.Sleep(5 * time.Second)
	return c
}

func TestDistanceCausesNoElection(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := distantCluster(t)
		before := c.elections()
		for round := range 10 {
			for i, shard := range c.shards {
				id := c.ids[(round+i)%len(c.ids)]
				c.must(c.node(id).TransferLeader(c.ctx, shard, id))
				c.put(shard, "item", 1000)
			}
		}
		c.expect(10, c.ids...)
		if elections := c.elections() - before; elections > 0 {
			t.Errorf("%d elections, with no fault", elections)
		}
	})
}

func TestADistantSiteThatGoesSilentIsLeftWithinSeconds(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := distantCluster(t)
		c.spreadLeaders()
		time.Sleep(time.Second)
		before, began := c.elections(), time.Now()
		c.network.Cut(1, 3, 4, 5)
		c.network.Cut(2, 3, 4, 5)
		for _, shard := range c.shards {
			c.eventually("a survivor leads", func() bool {
				return slices.ContainsFunc(c.leading(shard), func(n *testNode) bool { return n.self > 2 })
			})
		}
		t.Log("the survivors led after", time.Since(began))
		if time.Since(began) > 4*time.Second {
			t.Error("that is too long")
		}
		c.fill("item", 1, 0)
		c.network.Heal()
		c.expect(1, c.ids...)
		if elections := c.elections() - before; elections != 4 {
			t.Errorf("%d elections, for the 4 shards that the site led", elections)
		}
	})
}

// sourceSpy notes the nodes that snapshots are asked of.
type sourceSpy struct {
	Transport
	sources *sync.Map
}

func (s sourceSpy) Stream(ctx context.Context, to NodeID, method string, req []byte) (io.ReadCloser, error) {
	s.sources.Store(to, true)
	return s.Transport.Stream(ctx, to, method, req)
}

func TestARebuildCopiesFromItsOwnSiteIfItCan(t *testing.T) {
	for name, test := range map[string]struct {
		entries    int
		wiped      []NodeID
		fromLeader bool
	}{
		"the leader has the whole log": {3, []NodeID{1}, false},
		"the log is gone":              {100, []NodeID{1}, false},
		"the whole site is empty":      {100, []NodeID{1, 2}, true},
	} {
		runVirtual(t, name, func(t *testing.T) {
			var sources sync.Map
			c := newCluster(t, 5, 5, 1, func(cfg *Config) {
				shortLog(cfg)
				threeSites(cfg)
				cfg.Transport = sourceSpy{cfg.Transport, &sources}
			})
			c.must(c.node(5).TransferLeader(c.ctx, 0, 5))
			c.fill("item", test.entries, 30<<10)
			c.expect(test.entries, c.ids...)
			c.kill(test.wiped...)
			for _, id := range test.wiped {
				c.setDisk(id, vfs.NewCrashableMem())
			}
			sources.Clear()
			c.start(test.wiped...)
			c.expect(test.entries, c.ids...)
			_, fromLeader := sources.Load(NodeID(5))
			if _, fromNeighbour := sources.Load(NodeID(2)); fromLeader != test.fromLeader || !fromLeader && !fromNeighbour {
				t.Errorf("copied from the leader: %v, and from the neighbour: %v", fromLeader, fromNeighbour)
			}
		})
	}
}

func TestABarrierAsksTheNearestMajority(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 5, 5, 1, threeSites)
		for id, oneWay := range map[NodeID]time.Duration{3: 10 * time.Millisecond, 4: 10 * time.Millisecond, 5: 40 * time.Millisecond} {
			c.network.Distance(id, oneWay)
		}
		time.Sleep(30 * time.Second)
		for _, id := range c.others(5) {
			began := time.Now()
			c.must(c.node(id).Barrier(c.ctx, 0))
			if took := time.Since(began); took > 40*time.Millisecond {
				t.Errorf("node %d's barrier took %v of virtual time", id, took)
			}
		}
	})
}
