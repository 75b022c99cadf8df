package replica

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/grouplog/grouplog/internal/lab/bubble"
)

// mustNotServeWithout fails the test if shard 0 gets a leader soon, or a barrier passes, while item is missing.
func (c *testCluster) mustNotServeWithout(item string) {
	c.t.Helper()
	for range 50 {
		for _, n := range c.nodes() {
			if (n.Leading(0) || c.answers(n.self, 0)) && !slices.Contains(n.items(0), item) {
				c.t.Fatalf("node %d serves %q, without %q", n.self, n.items(0), item)
			}
		}
		time.Sleep(200 * time.Millisecond)
	}
}

// A replica of three has moved from C to D. B has stored C's removal, but has not heard that it is committed. Two of
// B, C and D would be enough witnesses for A among four voters, yet B and C share no member with the majority A and D.
func TestOneOldDiskAfterAMoveKeepsAnAcknowledgedEntry(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 4, 3, 1, nil)
		const A, B, C, D NodeID = 1, 2, 3, 4
		c.must(c.node(A).AddReplica(c.ctx, 0, D))
		c.must(c.node(D).TransferLeader(c.ctx, 0, D))
		c.expect(0, c.ids...)
		time.Sleep(time.Second)
		c.kill(C)
		c.network.Cut(A, B)
		old := c.copyDisk(A)

		c.onSync(func(id NodeID) {
			if id == B {
				c.network.CutOneWay(D, B)
			}
		})
		c.must(c.node(D).RemoveReplica(c.ctx, 0, C))
		c.kill(B)
		c.beforeIO.Store(nil)
		c.put(0, "acknowledged", 0)
		c.kill(A, D)
		c.network.Heal()
		c.setDisk(A, old)
		c.reboot(A)

		c.start(A, B, C)
		c.mustNotServeWithout("acknowledged")
		c.start(D)
		c.waitHealthy(A, B, D)
		c.expect(1, A, B, D)
	})
}

func TestTwoOldDisksOfFiveDoNotWitnessForEachOther(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 5, 5, 1, nil)
		c.must(c.node(1).TransferLeader(c.ctx, 0, 1))
		c.expect(0, c.ids...)
		c.kill(4, 5)
		old2, old3 := c.copyDisk(2), c.copyDisk(3)
		c.network.Cut(2, 3)
		c.put(0, "acknowledged", 0)
		c.kill(1, 2, 3)
		c.network.Heal()
		c.setDisk(2, old2)
		c.setDisk(3, old3)
		c.reboot(2)
		c.reboot(3)

		c.start(2, 3, 4, 5)
		c.mustNotServeWithout("acknowledged")
		if s := c.node(2).Status(); !slices.Equal(s.WaitingFor, []NodeID{1}) || !s.AbsenceHelps {
			t.Errorf("node 2 waits for %v; declaring that absent helps: %v", s.WaitingFor, s.AbsenceHelps)
		}
		c.start(1)
		c.waitHealthy(c.ids...)
		c.expect(1, c.ids...)
	})
}

func TestADeclarationDoesNotLetTwoCopiesWitnessForEachOther(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 5, 5, 1, nil)
		c.must(c.node(1).TransferLeader(c.ctx, 0, 1))
		c.expect(0, c.ids...)
		c.kill(4, 5)
		c.network.Cut(2, 3)
		old2, old3 := c.copyDisk(2), c.copyDisk(3)
		c.put(0, "acknowledged", 0)
		c.cutPower(rand.New(rand.NewPCG(1, 1)), c.ids...)
		c.network.Heal()
		c.setDisk(2, old2)
		c.setDisk(3, old3)

		c.tune = func(cfg *Config) { cfg.Copied = cfg.Transport.Self() == 2 || cfg.Transport.Self() == 3 }
		c.start(2, 3, 4, 5)
		for _, n := range c.nodes() {
			n.DeclareAbsent(1)
		}
		c.mustNotServeWithout("acknowledged")
		if s := c.node(4).Status(); !slices.Equal(s.Copies, []NodeID{2, 3}) || s.AbsenceHelps {
			t.Errorf("node 4 takes %v for copies; declaring a node absent helps: %v", s.Copies, s.AbsenceHelps)
		}
		c.start(1)
		c.expect(1, c.ids...)
	})
}

// Unlike TrustDisk, the declaration keeps the recovery target.
func TestDeclaringAMemberAbsentIsSafeWithOneOldDisk(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 5, 5, 1, nil)
		c.must(c.node(1).TransferLeader(c.ctx, 0, 1))
		c.expect(0, c.ids...)
		c.kill(4, 5)
		c.network.Cut(2, 3)
		old := c.copyDisk(2)
		c.put(0, "acknowledged", 0)
		c.cutPower(rand.New(rand.NewPCG(1, 1)), c.ids...)
		c.network.Heal()
		c.setDisk(2, old)

		c.start(2, 4, 5)
		for _, n := range c.nodes() {
			n.DeclareAbsent(1, 3)
		}
		c.mustNotServeWithout("acknowledged")
		if c.node(2).Status().AbsenceHelps {
			t.Error("three of five are told that a declaration would help")
		}
		c.start(3)
		c.node(3).DeclareAbsent(1)
		c.expect(1, 2, 3, 4, 5)
	})
}

// A's disk is from two moves ago. The members that it names have both been removed, and neither has heard from A since.
func TestADiskFromBeforeTwoMovesLearnsTheMembersFromRemovedReplicas(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 5, 3, 1, nil)
		const A, B, C, D, E NodeID = 1, 2, 3, 4, 5
		c.expect(0, A, B, C)
		c.kill(A)
		old := c.copyDisk(A)
		c.must(c.node(D).AddReplica(c.ctx, 0, D))
		c.must(c.node(D).AddReplica(c.ctx, 0, E))
		c.must(c.node(D).TransferLeader(c.ctx, 0, D))
		c.must(c.node(D).RemoveReplica(c.ctx, 0, B))
		c.must(c.node(D).RemoveReplica(c.ctx, 0, C))
		c.eventually("B and C delete their replicas", func() bool { return c.node(B).replicaID(0)|c.node(C).replicaID(0) == 0 })
		c.network.Cut(A, B, C, E)
		c.start(A)
		c.expect(0, A)
		c.kill(E)
		c.put(0, "acknowledged", 0)
		c.kill(c.ids...)
		c.network.Heal()
		c.setDisk(A, old)
		c.reboot(A)

		c.start(A, B, C)
		time.Sleep(5 * time.Second)
		c.start(E)
		c.mustNotServeWithout("acknowledged")
		c.start(D)
		c.expect(1, A, D, E)
	})
}

// The leader fails when only the removed replica has heard of the commit. The two others still count four voters.
func TestAShardOutlivesItsLeaderJustAfterARemoval(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 4, 4, 1, nil)
		const A, B, C, D NodeID = 1, 2, 3, 4
		c.must(c.node(A).TransferLeader(c.ctx, 0, A))
		c.put(0, "a", 0)
		c.expect(1, c.ids...)
		time.Sleep(time.Second)

		c.onSync(func(id NodeID) {
			if id == B || id == C {
				c.network.CutOneWay(A, id)
			}
		})
		c.must(c.node(A).RemoveReplica(c.ctx, 0, D))
		time.Sleep(100 * time.Millisecond)
		c.kill(A, D)
		c.beforeIO.Store(nil)
		c.start(D)
		c.put(0, "b", 0)
		c.expect(2, B, C)
	})
}

// The new holder of a single copy announces the old one's removal, and its process dies before it has stored that.
func TestASingleCopySurvivesACrashAtTheEndOfAMove(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 2, 1, 1, nil)
		const from, to NodeID = 1, 2
		c.put(0, "a", 0)
		c.must(c.node(from).AddReplica(c.ctx, 0, to))
		c.must(c.node(to).TransferLeader(c.ctx, 0, to))
		c.expect(1, c.ids...)

		n := c.node(to)
		c.beforeIO.Store(new(func(id NodeID, op errorfs.Op) error {
			if id == to && op.Kind == errorfs.OpFileWriteAt && len(n.Status().Shards[0].Members) == 1 {
				<-n.Done()
				return ErrStopped
			}
			return nil
		}))
		c.must(n.RemoveReplica(c.ctx, 0, from))
		time.Sleep(time.Second)
		c.kill(to)
		c.beforeIO.Store(nil)
		c.start(to)
		c.expect(1, to)
	})
}

// The log's last batch replaced an uncommitted entry and is then damaged, while the store has applied the replacement.
func TestAStoreIsNotMatchedWithAnotherEntryAtItsIndex(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 3, 1, nil)
		const A, B, C NodeID = 1, 2, 3
		c.must(c.node(A).TransferLeader(c.ctx, 0, A))
		c.put(0, "base", 0)
		c.expect(1, c.ids...)

		c.network.Cut(A, B, C)
		if err := c.propose(A, "never committed", 5*time.Second); err == nil {
			t.Fatal("a commit without a majority")
		}
		c.eventually("B or C leads", func() bool { return c.node(B).Leading(0) || c.node(C).Leading(0) })
		c.network.Heal()
		c.eventually("A has applied the new leader's first entry", func() bool { return c.state(A).Applied == c.state(B).Last })

		m, _ := c.node(A).machines.Load(ShardID(0))
		c.must(m.(*listMachine).Flush())
		c.kill(A)
		c.damageLastBatch(A)
		c.start(A)
		time.Sleep(3 * time.Second)
		c.put(0, "next", 0)
		c.expect(2, c.ids...)
	})
}

// A candidate whose term is not on its disk could win, crash, and win the same term again with other entries.
func TestANodeWinsNoTermThatIsNotOnItsDisk(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 3, 1, nil)
		const A, B NodeID = 1, 2
		c.must(c.node(B).TransferLeader(c.ctx, 0, B))
		c.expect(0, c.ids...)
		stuck := make(chan struct{})
		release := sync.OnceFunc(func() { close(stuck) })
		defer release()
		c.onSync(func(id NodeID) {
			if id == A {
				<-stuck
			}
		})
		term := c.state(A).Term
		n := c.node(B)
		c.must(n.locked(func() { n.raftGroups[0].startHandover(foundingID(A)) }))
		time.Sleep(500 * time.Millisecond)
		if s := c.state(A); s.Term != term+1 || s.State != "candidate" || c.state(3).Term != term {
			t.Errorf("with term %d on its disk, A is %s of term %d, and C is in term %d", term, s.State, s.Term, c.state(3).Term)
		}
		release()
		c.put(0, "a", 0)
		c.expect(1, c.ids...)
	})
}

// The whole fault: A stands while its fsync hangs, and B takes entries that only A's memory holds. If A won, it would crash,
// win the same term again with C's vote, and write other entries that B could not tell from those.
func TestReplicasAgreeAfterACandidateCrashesInASlowFsync(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const A, B, C NodeID = 1, 2, 3
		// The others' turns are put off at each step, since a node that has just started may stand before any time passes.
		var onlyAStands atomic.Bool
		c := newCluster(t, 3, 3, 1, func(cfg *Config) {
			cfg.afterStep = func(h *Host) {
				if g := h.raftGroups[0]; g != nil && h.self != A && onlyAStands.Load() {
					g.election.campaignAt, g.election.attempts = h.now.Add(time.Second), 1
				}
			}
		})
		c.must(c.node(B).TransferLeader(c.ctx, 0, B))
		c.put(0, "base", 0)
		c.expect(1, c.ids...)
		old := c.state(B).Term

		stuck := make(chan struct{})
		release := sync.OnceFunc(func() { close(stuck) })
		defer release()
		var cutting atomic.Bool
		cutting.Store(true)
		c.onSync(func(id NodeID) {
			if id == A {
				<-stuck
			}
			if n := c.node(C); id == C && cutting.Load() && n != nil && n.Status().Shards[0].Term > old {
				c.network.CutOneWay(A, C) // C's vote gets out, but it hears nothing of the winner
			}
		})
		onlyAStands.Store(true)

		c.put(0, "x", 0) // A's writer is now inside its fsync
		c.kill(C)
		for _, item := range []string{"!unknown-1", "!unknown-2"} {
			_ = c.propose(B, item, 50*time.Millisecond) // no majority has it on disk
		}
		c.kill(B)
		c.start(C, B)
		for deadline := time.Now().Add(time.Second); c.state(A).State != "leader" && time.Now().Before(deadline); {
			time.Sleep(time.Millisecond)
		}
		time.Sleep(50 * time.Millisecond) // B takes whatever A sends

		cutting.Store(false)
		c.kill(B)
		c.node(A).stop(ErrStopped)
		release() // the fsync ends, and the process is dead before the next batch
		c.kill(A)
		time.Sleep(time.Second)
		c.network.Heal()
		c.start(A)
		for _, item := range []string{"acked-1", "acked-2", "acked-3"} {
			c.put(0, item, 0)
		}
		onlyAStands.Store(false)
		c.must(c.node(C).TransferLeader(c.ctx, 0, C))
		c.start(B)
		c.waitHealthy(c.ids...)
		for _, id := range c.ids {
			if got := c.read(id, 0); !slices.Equal(got, []string{"base", "x", "acked-1", "acked-2", "acked-3"}) {
				t.Errorf("node %d has %q", id, got)
			}
		}
	})
}

// A replica that was removed without hearing of it may hold node 1's vote for the next term, and is not asked. The model
// shows the write that is then lost. The leader must keep its shard across the fence.
func TestTheFenceIsRaisedThoughEveryMemberAnswers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 3, 1, nil)
		c.must(c.node(2).TransferLeader(c.ctx, 0, 2))
		c.expect(0, c.ids...)
		promised := c.state(1).Term + 1
		c.kill(1)
		c.reboot(1)
		c.start(1)
		c.waitHealthy(c.ids...)
		for _, id := range c.ids {
			if s := c.state(id); s.Term <= promised || s.Leader != 2 {
				t.Errorf("node %d follows node %d in term %d, and a vote for term %d may be held", id, s.Leader, s.Term, promised)
			}
		}
	})
}

// A fence reaches the members in any order, so the leader may first learn of it from a follower's refusal.
func TestALeaderKeepsItsShardThoughAFollowerIsFencedFirst(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 3, 1, nil)
		c.must(c.node(2).TransferLeader(c.ctx, 0, 2))
		c.expect(0, c.ids...)
		follower, fence := c.node(3), c.state(3).Term+2
		c.must(follower.locked(func() { follower.raftGroups[0].fenceAt(fence) }))
		c.eventually("a leader is elected past the fence", func() bool { return c.state(3).Leader != 0 })
		if s := c.state(3); s.Term <= fence || s.Leader != 2 {
			t.Errorf("node %d leads in term %d, after a fence at %d", s.Leader, s.Term, fence)
		}
	})
}
