package replica

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/lab/bubble"
	"github.com/grouplog/grouplog/internal/replication/peer"
)

// overloadedTransport makes a node's messages wait for a core while overloaded is set.
type overloadedTransport struct {
	Transport
	overloaded *atomic.Bool
	queue      chan func()
}

// coreWait is drawn like the waits in a trace of a saturated server: 140 ms at the median, and at most half a second.
func coreWait() time.Duration {
	return min(time.Duration(rand.ExpFloat64()*float64(200*time.Millisecond)), 500*time.Millisecond)
}

func (o overloadedTransport) run(ctx context.Context) {
	for {
		select {
		case first := <-o.queue:
			if o.overloaded.Load() {
				sleep(ctx, coreWait())
			}
			first()
			for range len(o.queue) {
				(<-o.queue)()
			}
		case <-ctx.Done():
			return
		}
	}
}

func (o overloadedTransport) Starved(NodeID) bool { return o.overloaded.Load() }

func (o overloadedTransport) Watch(w peer.Watcher) {
	o.Transport.Watch(func(node NodeID, up bool) { o.queue <- func() { w(node, up) } })
}

func (o overloadedTransport) HandleMessage(method string, handle peer.MessageHandler) {
	o.Transport.HandleMessage(method, func(from NodeID, message []byte) { o.queue <- func() { handle(from, message) } })
}

const overloadedShards = 20

// usualAndSuccessor spreads the shards of nodes 4 and 5, which are one site, over the other three.
func usualAndSuccessor(shard ShardID) (usual, successor NodeID) {
	return NodeID(shard%5 + 1), NodeID(shard%3 + 1)
}

// overloadedCluster has five nodes that take writes on every shard, and whose messages and fsyncs all wait for a core.
func overloadedCluster(t *testing.T) *testCluster {
	var overloaded atomic.Bool
	c := newCluster(t, 5, 5, overloadedShards, func(cfg *Config) {
		transport := overloadedTransport{cfg.Transport, &overloaded, make(chan func(), 10_000)}
		go transport.run(t.Context())
		cfg.Transport, cfg.PreferredLeaders = transport, usualAndSuccessor
	})
	c.spreadLeaders()
	time.Sleep(time.Second)
	overloaded.Store(true)
	c.onSync(func(NodeID) { time.Sleep(coreWait()) })
	var writers sync.WaitGroup
	t.Cleanup(writers.Wait)
	for _, shard := range c.shards {
		writers.Go(func() {
			for sleep(t.Context(), 300*time.Millisecond) {
				for _, n := range c.leading(shard) {
					_, _ = n.Propose(t.Context(), shard, padded("write", 0)) // leaders change
				}
			}
		})
	}
	time.Sleep(2 * time.Second)
	return c
}

// newestTerms goes by the node that knows most of each shard. Any one node may have yet to hear of an election that has been won.
func (c *testCluster) newestTerms() (sum uint64) {
	newest := map[ShardID]uint64{}
	for _, n := range c.nodes() {
		for _, s := range n.Status().Shards {
			newest[s.Shard] = max(newest[s.Shard], s.Term)
		}
	}
	for _, term := range newest {
		sum += term
	}
	return sum
}

func (c *testCluster) led(id NodeID) (shards int) {
	for _, shard := range c.shards {
		shards += int(bit(c.node(id).Leading(shard)))
	}
	return shards
}

// loseSite returns once the three survivors, which are all needed, lead every shard.
func (c *testCluster) loseSite() {
	c.kill(4, 5)
	c.eventually("every shard has a leader", func() bool { return c.led(1)+c.led(2)+c.led(3) == overloadedShards })
}

func TestOverloadedSurvivorsElectEachLostLeaderOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := overloadedCluster(t)
		before, lost, began := c.newestTerms(), c.led(4)+c.led(5), time.Now()
		c.loseSite()
		took := time.Since(began)
		time.Sleep(3 * time.Second)
		if terms := int(c.newestTerms() - before); terms != lost || took > 6*time.Second {
			t.Errorf("%d shards took %v and %d terms to find leaders", lost, took, terms)
		}
	})
}

func TestHandOversAmongOverloadedSurvivorsBecomeNoElections(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := overloadedCluster(t)
		c.loseSite()
		before := c.elections()
		var transfers sync.WaitGroup
		for _, shard := range c.shards {
			to := c.leader(shard).self%3 + 1
			transfers.Go(func() {
				if err := c.node(1).TransferLeader(c.ctx, shard, to); err != nil {
					t.Error(err)
				}
			})
		}
		transfers.Wait()
		if elections := c.elections() - before; elections > 0 {
			t.Errorf("%d elections", elections)
		}
	})
}

func TestAConnectionThatIsReplacedUnseatsNoLeaderThoughEveryVoterIsNeeded(t *testing.T) {
	for name, newCluster := range map[string]func(*testing.T) *testCluster{
		"overloaded": overloadedCluster,
		"quiet":      func(t *testing.T) *testCluster { return newCluster(t, 5, 5, overloadedShards, nil) },
	} {
		runVirtual(t, name, func(t *testing.T) {
			c := newCluster(t)
			c.loseSite()
			time.Sleep(2 * time.Second)
			before := c.newestTerms()
			c.node(1).transport.Forget(2) // and node 2 dials again
			time.Sleep(6 * time.Second)
			if terms, led := c.newestTerms()-before, c.led(1)+c.led(2)+c.led(3); terms > 0 || led < overloadedShards {
				t.Errorf("%d shards have leaders, after %d new terms", led, terms)
			}
		})
	}
}

func TestWaitsForACoreAreNoSlowDisk(t *testing.T) {
	for waits, slow := range map[time.Duration]bool{400 * time.Millisecond: false, 3 * time.Second: true} {
		runVirtual(t, waits.String(), func(t *testing.T) {
			c := newCluster(t, 3, 3, 1, func(cfg *Config) { cfg.Transport = onlyStarved{cfg.Transport} })
			c.must(c.node(1).TransferLeader(c.ctx, 0, 1))
			c.onSync(func(id NodeID) {
				if id == 2 {
					time.Sleep(waits)
				}
			})
			for range 100 {
				c.put(0, "write", 0)
				time.Sleep(100 * time.Millisecond)
			}
			if found := c.node(2).Status().Slow != ""; found != slow {
				t.Errorf("the disk was found slow: %v", found)
			}
		})
	}
}

type onlyStarved struct{ Transport }

func (onlyStarved) Starved(node NodeID) bool { return node == 2 }

func TestAReplicaThatWasLongCutOffAnswersNothingUntilItHasCaughtUp(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 3, 1, nil)
		c.must(c.node(1).TransferLeader(c.ctx, 0, 1))
		c.network.Cut(3, 1, 2)
		time.Sleep(2 * time.Second)
		c.fill("missed", 2*missedEntries, 0)
		c.beforeApply.Store(new(func(NodeID, ShardID, []byte) error {
			time.Sleep(20 * time.Millisecond)
			return nil
		}))
		c.network.Heal()
		c.eventually("it has begun to catch up", func() bool { return len(c.node(3).items(0)) > 0 })
		c.eventually("it holds the shard", func() bool { return c.node(3).Holds(0) })
		if items := len(c.node(3).items(0)); items < 2*missedEntries {
			t.Errorf("it takes reads with %d items", items)
		}
	})
}
