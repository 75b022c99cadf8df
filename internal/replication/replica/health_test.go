package replica

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/grouplog/grouplog/internal/lab/bubble"
	"github.com/grouplog/grouplog/internal/lab/longtest"
)

// steadyLoad keeps one write under way in each shard, and measures how long each takes, retries included.
type steadyLoad struct {
	stop    func()
	longest atomic.Int64
}

// startLoad writes through the node that the observer takes for the leader, as a gateway there would.
func (c *testCluster) startLoad(observer NodeID, size int, pause time.Duration) *steadyLoad {
	ctx, cancel := context.WithCancel(c.ctx)
	var writers sync.WaitGroup
	l, n := &steadyLoad{stop: func() { cancel(); writers.Wait() }}, c.node(observer)
	c.t.Cleanup(l.stop)
	try := func(shard ShardID) bool {
		id, known := n.Leader(shard)
		if !known {
			return false
		}
		_, err := n.transport.Call(ctx, id, "propose", append([]byte{byte(shard)}, padded("w", size)...))
		return err == nil
	}
	for _, at := range c.nodes() {
		at.transport.Handle("propose", func(ctx context.Context, _ NodeID, req []byte) ([]byte, error) {
			_, err := at.Propose(ctx, ShardID(req[0]), req[1:])
			return nil, err
		})
	}
	for _, shard := range c.shards {
		writers.Go(func() {
			for sleep(ctx, pause) {
				began := time.Now()
				for !try(shard) && sleep(ctx, 20*time.Millisecond) {
				}
				took := int64(time.Since(began))
				for old := l.longest.Load(); took > old && !l.longest.CompareAndSwap(old, took); old = l.longest.Load() {
				}
			}
		})
	}
	return l
}

func withDetours(c *testCluster) *testCluster {
	c.detours = true
	c.kill(c.ids...)
	c.start(c.ids...)
	c.waitHealthy(c.ids...)
	c.spreadLeaders()
	return c
}

func TestWritesHardlyWaitForABrokenNetwork(t *testing.T) {
	longtest.Only(t)
	faults := map[string]struct {
		strike func(*testCluster)
		limit  time.Duration
	}{
		"a node is cut off":       {func(c *testCluster) { c.network.Cut(1, 2, 3, 4, 5) }, 1200 * time.Millisecond},
		"a split":                 {func(c *testCluster) { c.network.Cut(1, 2, 3, 4); c.network.Cut(5, 2, 3, 4) }, 1200 * time.Millisecond},
		"one cut link":            {func(c *testCluster) { c.network.Cut(1, 2) }, 1500 * time.Millisecond},
		"two halves and a bridge": {func(c *testCluster) { c.network.Cut(1, 2, 3); c.network.Cut(5, 2, 3) }, 2 * time.Second},
		"a star": {func(c *testCluster) {
			for _, id := range c.others(4) {
				c.network.Cut(id, c.others(4, id)...)
			}
		}, 2 * time.Second},
	}
	for name, fault := range faults {
		runVirtual(t, name, func(t *testing.T) {
			c := withDetours(newCluster(t, 5, 5, 10, nil))
			load := c.startLoad(2, 1000, 50*time.Millisecond)
			time.Sleep(2 * time.Second)
			fault.strike(c)
			time.Sleep(6 * time.Second)
			c.network.Heal()
			time.Sleep(6 * time.Second)
			load.stop()
			longest := time.Duration(load.longest.Load())
			t.Log("the longest write took", longest)
			if longest > fault.limit {
				t.Fail()
			}
			c.waitHealthy(c.ids...)
		})
	}
}

func TestANodeThatIsCutOffSaysSoWithinASecondOrSo(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 4, 3, 1, nil)
		c.network.Cut(1, 2, 3, 4)
		c.network.Cut(4, 2, 3)
		began := time.Now()
		if err := c.node(1).Barrier(c.ctx, 0); !errors.Is(err, ErrCutOff) || time.Since(began) > 1200*time.Millisecond {
			t.Errorf("%v after %v", err, time.Since(began))
		}
		synctest.Wait()
		if !c.node(1).CutOff(0) || !c.node(4).CutOff(0) || c.node(2).CutOff(0) {
			t.Error("the wrong nodes are cut off")
		}
	})
}

// Feeding a follower from the disk must not hold the host's lock, or the node could not even notice that it is slow.
func TestALeaderWhoseDiskHangsInAReadHandsOver(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 3, 1, nil)
		c.must(c.node(1).TransferLeader(c.ctx, 0, 1))
		c.kill(3)
		c.fill("a", 10, 1000)
		time.Sleep(time.Second) // the entries leave memory
		var reading atomic.Bool
		c.beforeIO.Store(new(func(id NodeID, op errorfs.Op) error {
			if id == 1 && op.Kind == errorfs.OpFileReadAt {
				reading.Store(true)
			}
			if id == 1 && reading.Load() {
				<-c.ctx.Done()
			}
			return nil
		}))
		c.start(3)
		c.eventually("the read hangs", reading.Load)
		began := time.Now()
		_ = c.propose(1, "!unknown", 3*time.Second) // it is never applied on node 1
		time.Sleep(time.Until(began.Add(3 * time.Second)))
		if !c.node(2).Leading(0) {
			t.Fatal("node 2 has not taken over")
		}
		c.put(0, "b", 0)
		c.expect(11, 2, 3)
	})
}
