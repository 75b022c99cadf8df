package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/time/rate"

	"github.com/grouplog/grouplog/internal/lab/bubble"
)

func TestProposeReturnsTheMachinesVerdict(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 4, 3, 1, nil)
		leader := c.leader(0)
		for data, want := range map[string]bool{"yes": true, "!no": false} {
			if accepted, err := leader.Propose(c.ctx, 0, []byte(data)); accepted != want || err != nil {
				t.Errorf("%q: got %v, %v", data, accepted, err)
			}
		}
		for _, size := range []int{0, MaxEntry + 1} {
			if _, err := leader.Propose(c.ctx, 0, make([]byte, size)); !errors.Is(err, ErrEntrySize) {
				t.Errorf("%d bytes: %v", size, err)
			}
		}
		for _, id := range c.others(leader.self) {
			if _, err := c.node(id).Propose(c.ctx, 0, []byte("x")); !errors.Is(err, ErrNotLeader) {
				t.Errorf("node %d: %v", id, err)
			}
		}
		c.expect(1, 1, 2, 3)

		outsider := c.node(4)
		if err := outsider.Barrier(c.ctx, 0); !errors.Is(err, ErrNotHeld) || outsider.Holds(0) {
			t.Errorf("barrier on a node without the shard: %v", err)
		}
		c.eventually("a node without the shard knows its leader", func() bool {
			id, _ := outsider.Leader(0)
			return id == leader.self
		})
		if err := Bootstrap(c.copyDisk(1), logDir, 1, nil, nil); !errors.Is(err, ErrBootstrapped) {
			t.Errorf("second bootstrap: %v", err)
		}
	})
}

func TestAnEntryAboveEveryBatchLimitIsReplicatedAndRecovered(t *testing.T) {
	testEntryOfSize(t, maxInflightBytes+1)
}

func testEntryOfSize(t *testing.T, size int) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 2, 2, 1, nil)
		c.put(0, "a", size-len("a\n"))
		c.expect(1, 1, 2)
		c.kill(2)
		c.start(2)
		c.expect(1, 1, 2)
	})
}

func TestBarriersSeeEveryEarlierWrite(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 5, 5, 20, nil)
		var wg sync.WaitGroup
		for _, shard := range c.shards {
			wg.Go(func() {
				for i := range 10 {
					item := fmt.Sprint(i)
					c.put(shard, item, 100)
					var readers sync.WaitGroup
					for j := range 25 {
						n := c.node(c.ids[j%5])
						readers.Go(func() {
							if err := n.Barrier(c.ctx, 0, shard, 19); err != nil || !slices.Contains(n.items(shard), item) {
								t.Errorf("node %d lacks %s in shard %d: %v", n.self, item, shard, err)
							}
						})
					}
					readers.Wait()
				}
			})
		}
		wg.Wait()
	})
}

func TestWaitApplied(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 3, 1, nil)
		c.put(0, "a", 0)
		index := c.leader(0).Status().Shards[0].Applied
		for _, n := range c.nodes() {
			if err := n.WaitApplied(c.ctx, 0, index); err != nil || len(n.items(0)) != 1 {
				t.Errorf("node %d: %v, %v", n.self, n.items(0), err)
			}
		}
	})
}

func TestACutOffLeaderNeitherCommitsNorAnswers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 3, 1, nil)
		old := c.leader(0)
		c.network.Cut(old.self, c.others(old.self)...)
		if c.answers(old.self, 0) {
			t.Error("a barrier passed without a quorum")
		}
		if _, err := old.Propose(c.ctx, 0, []byte("lost")); !errors.Is(err, ErrUnknownOutcome) && !errors.Is(err, ErrNotLeader) {
			t.Errorf("proposal without a quorum: %v", err)
		}
		c.put(0, "kept", 0)
		if err := old.Barrier(c.ctx, 0); !errors.Is(err, ErrCutOff) {
			t.Errorf("barrier without a quorum: %v", err)
		}
		pending := old.BeginBarrier(0)
		c.network.Heal()
		c.eventually("the node is back in reach", func() bool { return !old.CutOff(0) })
		if err := pending.Wait(c.ctx, 0); !errors.Is(err, ErrCutOff) && (err != nil || !slices.Equal(old.items(0), []string{"kept"})) {
			t.Errorf("a barrier from before the healing: %v, %v", old.items(0), err)
		}
		if err := old.Barrier(c.ctx, 0); err != nil || !slices.Equal(old.items(0), []string{"kept"}) {
			t.Errorf("after healing: %v, %v", old.items(0), err)
		}
	})
}

func TestAFollowerCutFromTheLeaderAloneDoesNotUnseatIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 3, 1, nil)
		leader := c.leader(0)
		term, follower := leader.Status().Shards[0].Term, c.others(leader.self)[0]
		c.network.Cut(leader.self, follower)
		c.eventually("the follower notices", func() bool { return !c.node(follower).transport.Alive(leader.self) })
		c.never("the term changed", func() bool { return leader.Status().Shards[0].Term != term })
		c.put(0, "a", 0)
		if c.answers(follower, 0) {
			t.Error("the follower answered without the entry")
		}
	})
}

func TestASlowMachineDelaysOnlyItsOwnShard(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 3, 4, nil)
		terms := func() (terms []uint64) {
			for _, s := range c.node(1).Status().Shards {
				terms = append(terms, s.Term)
			}
			return terms
		}
		before := terms()
		stuck, release := context.WithCancel(c.ctx)
		defer release()
		c.beforeApply.Store(new(func(_ NodeID, shard ShardID, _ []byte) error {
			if shard == 0 {
				<-stuck.Done()
			}
			return nil
		}))
		ctx, cancel := context.WithTimeout(c.ctx, time.Second)
		defer cancel()
		if _, err := c.leader(0).Propose(ctx, 0, []byte("slow")); !errors.Is(err, ErrUnknownOutcome) {
			t.Errorf("got %v", err)
		}
		c.put(1, "quick", 0)
		pending := c.node(2).BeginBarrier(0, 1)
		c.must(pending.Wait(c.ctx, 1))
		c.never("there was an election", func() bool { return !slices.Equal(terms(), before) })
		release()
		if err := pending.Wait(c.ctx, 0); err != nil || len(c.node(2).items(0)) != 1 {
			t.Errorf("got %v, %v", c.node(2).items(0), err)
		}
	})
}

func TestTheShardsOfDeadNodesGoToAllTheOthers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 5, 5, 22, nil)
		c.spreadLeaders()
		c.kill(1, 2)
		c.fill("a", 2, 0)
		for _, n := range c.nodes() {
			if n.Status().Elections == 0 {
				t.Errorf("node %d took over no shard", n.self)
			}
		}
		c.start(1, 2)
		c.expect(2, c.ids...)
	})
}

func TestHandOverLeavesNoOutcomeUnknown(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 3, 6, nil)
		c.spreadLeaders()
		var wg sync.WaitGroup
		for _, shard := range c.shards {
			wg.Go(func() {
				for i := range 100 {
					c.put(shard, fmt.Sprint(i), 0)
				}
			})
		}
		c.must(c.node(1).HandOver(c.ctx))
		if slices.ContainsFunc(c.shards, c.node(1).Leading) {
			t.Error("node 1 still leads")
		}
		c.kill(1)
		wg.Wait()
		c.expect(100, 2, 3)
	})
}

func TestALoneNodeHasNothingToHandOver(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, 1, 2, nil)
		c.fill("a", 3, 0)
		c.must(c.node(1).HandOver(c.ctx))
		c.kill(1)
		c.reboot(1)
		c.start(1)
		c.expect(3, 1)
	})
}

func TestMembershipGrowsAndShrinks(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 4, 1, 3, shortLog)
		c.fill("a", 20, 30<<10)
		for _, shard := range c.shards {
			for _, id := range c.ids[1:] {
				c.must(c.node(4).AddReplica(c.ctx, shard, id))
			}
		}
		c.expect(20, c.ids...)
		if c.node(4).Status().Snapshots == 0 {
			t.Error("the log was never compacted")
		}

		for _, shard := range c.shards {
			c.must(c.node(2).RemoveReplica(c.ctx, shard, 1))
		}
		c.fill("b", 1, 0)
		c.eventually("node 1 deletes its replicas", func() bool {
			return len(c.node(1).Status().Shards) == 0 && len(c.node(1).items(0)) == 0
		})

		c.kill(4)
		if err := c.node(1).RemoveReplica(c.ctx, 0, 2); !errors.Is(err, ErrQuorum) {
			t.Errorf("removing one of two live voters out of three: %v", err)
		}
		if err := c.node(1).TransferLeader(c.ctx, 0, 4); !errors.Is(err, ErrNotHeld) {
			t.Errorf("transfer to a dead node: %v", err)
		}
		for _, shard := range c.shards {
			c.must(c.node(1).AddReplica(c.ctx, shard, 1))
			c.must(c.node(1).RemoveReplica(c.ctx, shard, 4))
		}
		c.expect(21, 1, 2, 3)
		c.start(4)
		c.eventually("node 4 learns that it was removed", func() bool {
			if c.answers(4, 0) {
				t.Fatal("a removed replica answered")
			}
			return len(c.node(4).Status().Shards) == 0
		})
	})
}

func TestTransferLeader(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 3, 1, nil)
		for _, id := range c.ids {
			c.must(c.node(1).TransferLeader(c.ctx, 0, id))
			if got := c.leader(0).self; got != id {
				t.Errorf("node %d leads, want %d", got, id)
			}
		}
	})
}

func TestAShortAbsenceNeedsNoSnapshot(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 3, 2, func(cfg *Config) { cfg.RetainBytes = 2 << 20 })
		c.fill("a", 60, 30<<10)
		c.expect(60, 3)
		c.kill(3)
		c.fill("b", 20, 30<<10)
		c.start(3)
		c.expect(80, c.ids...)
		if n := c.node(3).Status().Snapshots; n != 0 {
			t.Errorf("%d snapshots", n)
		}
	})
}

func TestTheLogStaysBoundedWhileANodeIsDown(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 3, 2, shortLog)
		c.kill(3)
		c.fill("a", 100, 30<<10)
		if size := c.node(1).Status().LogBytes; size > 2<<20 {
			t.Errorf("the log has %d bytes", size)
		}
		c.start(3)
		c.expect(100, c.ids...)
		if n := c.node(3).Status().Snapshots; n != 2 {
			t.Errorf("%d snapshots, want 2", n)
		}
	})
}

func TestAShardWithoutQuorumDoesNotPinTheLog(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 2, 1, 2, shortLog)
		c.must(c.node(1).AddReplica(c.ctx, 1, 2))
		c.network.Cut(1, 2)
		if _, err := c.node(1).Propose(c.ctx, 1, []byte("stuck")); !errors.Is(err, ErrUnknownOutcome) {
			t.Fatal(err)
		}
		for i := range 200 {
			c.put(0, fmt.Sprint(i), 30<<10)
			synctest.Wait() // compaction runs in the background
		}
		if size := c.node(1).Status().LogBytes; size > 2<<20 {
			t.Errorf("the log has %d bytes", size)
		}
		c.kill(1)
		c.network.Heal()
		c.start(1)
		if got := c.read(2, 1); !slices.Equal(got, []string{"stuck"}) {
			t.Errorf("got %v", got)
		}
	})
}

func TestABusyLeaderCommitsWithoutTwoHungFollowers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 5, 5, 2*busyShards, nil)
		for _, shard := range c.shards {
			c.must(c.node(1).TransferLeader(c.ctx, shard, 1))
		}
		putAll := func(item string) {
			var wg sync.WaitGroup
			for _, shard := range c.shards {
				wg.Go(func() { c.put(shard, item, 0) })
			}
			wg.Wait()
		}
		putAll("a")
		putAll("b")
		c.beforeIO.Store(new(func(id NodeID, _ errorfs.Op) error {
			if id == 2 || id == 5 {
				<-c.ctx.Done()
			}
			return nil
		}))
		putAll("c")
		c.expect(3, 1, 3, 4)
	})
}

func TestASnapshotSurvivesFaultsOnTheWay(t *testing.T) {
	faults := map[string]func(c *testCluster){
		"the receiver loses power": func(c *testCluster) { c.cutPower(rand.New(rand.NewPCG(1, 1)), 3); c.start(3) },
		"the sender is killed": func(c *testCluster) {
			sender := c.leader(0).self
			c.kill(sender)
			c.start(sender)
		},
	}
	for name, fault := range faults {
		runVirtual(t, name, func(t *testing.T) {
			c := newCluster(t, 3, 3, 1, func(cfg *Config) { shortLog(cfg); cfg.SnapshotRate = 1 << 20 })
			c.kill(3)
			c.fill(strings.Repeat("long", 10<<10), 50, 0)
			c.start(3)
			c.eventually("the snapshot is under way", func() (begun bool) {
				n := c.node(3)
				_ = n.locked(func() { begun = n.raftGroups[0].restoring.index != 0 })
				return begun
			})
			if c.node(3).Holds(0) {
				t.Error("a replica that is being restored may answer")
			}
			fault(c)
			c.expect(50, 3, 1, 2)
		})
	}
}

func TestSnapshotChunksAreChecked(t *testing.T) {
	var stream bytes.Buffer
	if _, err := (&chunkWriter{ctx: t.Context(), to: &stream}).Write(make([]byte, snapshotChunk+100)); err != nil {
		t.Fatal(err)
	}
	flipped := bytes.Clone(stream.Bytes())
	flipped[len(flipped)-1] ^= 1
	for name, data := range map[string][]byte{"flipped": flipped, "cut": stream.Bytes()[:stream.Len()-100]} {
		got, err := io.ReadAll(&chunkReader{ctx: t.Context(), from: bytes.NewReader(data), rate: rate.NewLimiter(rate.Inf, 0), waitingSince: new(atomic.Pointer[time.Time])})
		if err == nil || len(got) != snapshotChunk {
			t.Errorf("%s: %d bytes, %v", name, len(got), err)
		}
	}
}

func TestANodeFarBehindCatchesUpAFewShardsAtATime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 3, parallelCatchUps+2, nil)
		for _, shard := range c.shards {
			c.must(c.node(1).TransferLeader(c.ctx, shard, 1))
		}
		c.kill(3)
		c.fill("a", 7, maxMessageBytes/3)
		c.beforeIO.Store(new(func(id NodeID, op errorfs.Op) error {
			if id == 3 && op.Kind == errorfs.OpFileSyncData {
				time.Sleep(200 * time.Millisecond)
			}
			return nil
		}))
		c.start(3)
		n := c.node(1)
		c.eventually("two shards wait for their turn", func() bool {
			parked := 0
			_ = n.locked(func() {
				for _, g := range n.ordered {
					parked += int(bit(g.lead.follower(foundingID(3)).parked != nil))
				}
			})
			return parked == 2
		})
		c.beforeIO.Store(nil)
		c.expect(7, 3, 1)
	})
}
