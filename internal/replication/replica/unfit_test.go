package replica

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/grouplog/grouplog/internal/lab/bubble"
)

// leadingAll returns a cluster whose shards are all on node 1, since the others are unfit.
func leadingAll(t *testing.T) *testCluster {
	c := newCluster(t, 3, 3, 3, nil)
	c.spreadLeaders()
	c.node(2).SetUnfit("its port is closed")
	c.node(3).SetUnfit("its port is closed")
	time.Sleep(time.Second)
	c.expectLed(1)
	return c
}

func (c *testCluster) expectLed(by ...NodeID) {
	c.t.Helper()
	for _, shard := range c.shards {
		if !slices.ContainsFunc(by, func(id NodeID) bool { return c.node(id).Leading(shard) }) {
			c.t.Fatalf("none of the nodes %v leads shard %d", by, shard)
		}
	}
}

func (c *testCluster) hangDisk(node NodeID) {
	c.beforeIO.Store(new(func(id NodeID, op errorfs.Op) error {
		if id == node && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			<-c.ctx.Done()
		}
		return nil
	}))
	_ = c.propose(node, "!unknown", 3*time.Second) // it is never applied there
	time.Sleep(3 * time.Second)
}

func TestALeaderWhoseDiskHangsHandsOverToUnfitNodes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := leadingAll(t)
		c.hangDisk(1)
		c.expectLed(2, 3)
		handovers := func() uint64 { return uint64(c.node(2).Status().Handovers + c.node(3).Status().Handovers) }
		before := handovers()
		time.Sleep(10 * time.Second)
		if after := handovers(); after != before {
			t.Errorf("the unfit nodes passed shards on %d more times", after-before)
		}
	})
}

func TestANodeThatStopsHandsOverToUnfitNodes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := leadingAll(t)
		c.must(c.node(1).HandOver(c.ctx))
		synctest.Wait()
		c.expectLed(2, 3)
	})
}

func TestALeaderWhoseDiskHangsHandsOverToNodesThatWereSlow(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := leadingAll(t)
		for _, id := range c.others(1) {
			h := c.node(id).Host
			c.must(h.locked(func() { h.health.slow, h.health.slowAt = "its links were slow", h.now; h.announce() }))
		}
		c.hangDisk(1)
		c.expectLed(2, 3)
	})
}
