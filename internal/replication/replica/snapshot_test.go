package replica

import (
	"context"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/grouplog/grouplog/internal/lab/bubble"
)

// A follower asks the leader for a snapshot just as the leader's disk hangs. The new leader needs that follower to commit.
func TestAHungSnapshotSourceDoesNotStopTheShard(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 3, 1, shortLog)
		const A, B, C NodeID = 1, 2, 3
		c.must(c.node(A).TransferLeader(c.ctx, 0, A))
		c.kill(C)
		c.fill("a", 100, 30<<10)

		var hung atomic.Bool
		c.beforeApply.Store(new(func(id NodeID, _ ShardID, _ []byte) error {
			if id == A {
				hung.Store(true)
				<-c.ctx.Done()
			}
			return nil
		}))
		c.beforeIO.Store(new(func(id NodeID, op errorfs.Op) error {
			if id == A && hung.Load() && op.Kind == errorfs.OpFileSyncData {
				<-c.ctx.Done()
			}
			return nil
		}))
		if err := c.propose(A, "hangs in Apply", 200*time.Millisecond); err == nil {
			t.Fatal("Apply did not hang")
		}
		c.start(C)
		c.eventually("C has asked for a snapshot", func() bool { return c.state(C).State == "restoring" })
		c.must(c.node(A).locked(func() { c.node(A).writer.need() })) // as another shard's entry would

		c.eventually("A has handed over", func() bool { return c.state(B).State == "leader" })
		c.must(c.propose(B, "b", 5*time.Second))
		c.expect(102, B, C)
	})
}

// The hung fetches hold every slot, and their source still leads.
func TestHungSnapshotsDoNotHoldUpAnotherShards(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 3, parallelSnapshots+1, shortLog)
		const last = ShardID(parallelSnapshots)
		for _, shard := range c.shards {
			c.must(c.node(1).TransferLeader(c.ctx, shard, 1+NodeID(shard/last)))
		}
		c.kill(3)
		c.fill("a", 30, 30<<10)
		for _, shard := range c.shards[:last] {
			m, err := c.node(1).machine(shard)
			c.must(err)
			m.Lock()
			defer m.Unlock()
		}
		c.network.Cut(2, 3)
		c.start(3)
		time.Sleep(2 * time.Second)
		c.network.Heal()
		if got := c.read(3, last); len(got) != 30 {
			t.Errorf("%d items", len(got))
		}
	})
}

// The leader can commit nothing without the follower, so it must not wait for its commit to reach its store.
func TestALeaderWhoseStoreIsAheadOfItsCommitSendsASnapshot(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 3, 1, shortLog)
		c.must(c.node(1).TransferLeader(c.ctx, 0, 1))
		c.kill(3)
		c.fill("a", 100, 30<<10)
		synctest.Wait()
		c.put(0, "last", 0)
		m, _ := c.node(1).machines.Load(ShardID(0))
		c.must(m.(*listMachine).Flush())
		c.kill(1, 2)
		c.start(1, 3)
		c.expect(101, 1, 3)
	})
}

// pacedTransport brings snapshots at 64 KiB/s, as a busy link between sites does, and counts them.
type pacedTransport struct {
	Transport
	begun *atomic.Int32
}

type pacedStream struct{ io.ReadCloser }

func (p pacedTransport) Stream(ctx context.Context, to NodeID, method string, req []byte) (io.ReadCloser, error) {
	stream, err := p.Transport.Stream(ctx, to, method, req)
	p.begun.Add(1)
	return pacedStream{stream}, err
}

func (p pacedStream) Read(b []byte) (int, error) {
	time.Sleep(250 * time.Millisecond)
	return p.ReadCloser.Read(b[:min(len(b), 16<<10)])
}

func TestAPacedSnapshotGoesOnThoughItsSourceHandsOver(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var begun atomic.Int32
		c := newCluster(t, 3, 3, 1, func(cfg *Config) {
			shortLog(cfg)
			cfg.Transport = pacedTransport{cfg.Transport, &begun}
		})
		c.must(c.node(1).TransferLeader(c.ctx, 0, 1))
		c.kill(3)
		c.fill(strings.Repeat("long", 2<<10), 100, 30<<10)
		c.start(3)
		c.eventually("it has asked for a snapshot", func() bool { return begun.Load() > 0 })
		c.must(c.node(1).TransferLeader(c.ctx, 0, 2))
		c.expect(100, c.ids...)
		if begun.Load() != 1 {
			t.Errorf("it began %d snapshots", begun.Load())
		}
	})
}
