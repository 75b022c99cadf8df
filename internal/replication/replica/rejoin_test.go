package replica

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/grouplog/grouplog/internal/lab/bubble"
)

// wrongDisks are the ways in which a node can come back with less than it acknowledged. Each is given a copy of
// the disk from earlier in the same boot.
var wrongDisks = map[string]func(c *testCluster, id NodeID, old *vfs.MemFS){
	"empty disk": func(c *testCluster, id NodeID, _ *vfs.MemFS) { c.setDisk(id, vfs.NewCrashableMem()) },
	"old disk":   func(c *testCluster, id NodeID, old *vfs.MemFS) { c.setDisk(id, old) },
	"old disk after a reboot": func(c *testCluster, id NodeID, old *vfs.MemFS) {
		c.setDisk(id, old)
		c.reboot(id)
	},
	"data without its log": func(c *testCluster, id NodeID, _ *vfs.MemFS) {
		c.must(c.disk(id).RemoveAll(logDir))
	},
}

func TestAWrongDiskRejoinsUnderTheSameLeader(t *testing.T) {
	for name, spoil := range wrongDisks {
		runVirtual(t, name, func(t *testing.T) {
			c := newCluster(t, 3, 3, 4, shortLog)
			c.fill("a", 10, 30<<10)
			old, before := c.copyDisk(3), c.node(3).replicaID(0)
			c.fill("b", 2, 0)
			c.expect(12, 3)
			c.waitAcknowledged()
			c.kill(3)
			spoil(c, 3, old)
			c.start(3)
			c.expect(12, 3, 1, 2)
			c.waitHealthy(c.ids...)
			if c.node(3).replicaID(0) == before {
				t.Error("the replica kept its id")
			}
			c.kill(1)
			c.fill("c", 1, 0)
			c.expect(13, 2, 3)
		})
	}
}

// In plain Raft nodes 1 and 2 commit an entry, 1 goes down, 2 comes back without the entry and elects 3, and the
// entry is lost.
func TestAWrongDiskCannotElectALeaderWithoutAnAcknowledgedEntry(t *testing.T) {
	for name, spoil := range wrongDisks {
		runVirtual(t, name, func(t *testing.T) {
			c := newCluster(t, 3, 3, 1, nil)
			c.must(c.node(1).TransferLeader(c.ctx, 0, 1))
			c.kill(3)
			old := c.copyDisk(2)
			c.put(0, "acknowledged", 0)
			c.kill(1, 2)
			spoil(c, 2, old)
			c.start(2, 3)
			c.never("the shard works without the entry", func() bool {
				return len(c.leading(0)) > 0 || c.answers(2, 0) || c.answers(3, 0) || c.node(2).Holds(0)
			})
			c.start(1)
			c.expect(1, c.ids...)
		})
	}
}

// Only the leader saw node 2's acknowledgement, so no peer that is left can tell that its disk is old. Node 3 has
// the entry, and is lost just after it has been a witness for node 2.
func TestAnOldDiskThatNoPeerNoticesKeepsTheEntry(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 5, 5, 1, nil)
		c.must(c.node(1).TransferLeader(c.ctx, 0, 1))
		c.expect(0, c.ids...)
		c.kill(4, 5)
		c.network.Cut(2, 3)
		old, before := c.copyDisk(2), c.node(2).replicaID(0)
		c.put(0, "acknowledged", 0)
		c.kill(1, 2, 3)
		c.network.Heal()
		c.setDisk(2, old)
		c.reboot(2)
		c.network.Cut(3, 4, 5) // so that node 3 cannot win
		c.start(2, 3, 4, 5)
		c.eventually("node 2 has its witnesses", func() (recovering bool) {
			n := c.node(2)
			_ = n.locked(func() { recovering = !n.raftGroups[0].awaitsWitnesses() })
			return recovering
		})
		if c.node(2).replicaID(0) != before {
			t.Fatal("a peer noticed after all")
		}
		c.kill(3)
		c.never("the shard works without the entry", func() bool {
			return len(c.leading(0)) > 0 || c.answers(2, 0) || c.answers(4, 0)
		})
		c.network.Heal()
		c.start(3)
		c.expect(1, 2, 3, 4, 5)
		c.start(1)
		c.waitHealthy(c.ids...)
		c.expect(1, c.ids...)
	})
}

func TestTwoWrongDisksOutOfFive(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 5, 5, 5, nil)
		old := c.copyDisk(2)
		c.fill("a", 5, 0)
		c.kill(1, 2)
		c.setDisk(1, vfs.NewCrashableMem())
		c.setDisk(2, old)
		c.start(1, 2)
		c.expect(5, c.ids...)
		c.waitHealthy(c.ids...)
		c.kill(4, 5)
		c.fill("b", 1, 0)
		c.expect(6, 1, 2, 3)
	})
}

func TestALogWithoutItsDataIsRebuilt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 3, 1, shortLog)
		c.fill("a", 50, 30<<10)
		c.expect(50, 3)
		c.kill(3)
		c.must(c.disk(3).Remove("/shard0"))
		c.start(3)
		c.expect(50, 3, 1, 2)
	})
}

func TestABareMajorityCarriesOnAfterProcessCrashes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 5, 5, 3, nil)
		c.fill("a", 3, 0)
		c.kill(c.ids...)
		c.start(1, 3, 5)
		c.fill("b", 1, 0)
		c.expect(4, 1, 3, 5)
	})
}

func TestAfterAPowerCutNodesSayWhomTheyWaitFor(t *testing.T) {
	endings := map[string]func(c *testCluster){
		"both return": func(c *testCluster) { c.start(4, 5) },
		"a fourth returns, and the fifth is declared absent": func(c *testCluster) {
			c.start(4)
			c.never("unverified disks witnessed for each other", func() bool { return len(c.leading(0)) > 0 })
			for _, n := range c.nodes() {
				n.DeclareAbsent(5)
			}
		},
		"the operator overrides": func(c *testCluster) {
			for _, n := range c.nodes() {
				n.TrustDisk()
			}
		},
	}
	for name, end := range endings {
		runVirtual(t, name, func(t *testing.T) {
			c := newCluster(t, 5, 5, 3, nil)
			c.fill("a", 3, 0)
			c.cutPower(rand.New(rand.NewPCG(1, 1)), c.ids...)
			c.start(1, 2, 3)
			c.eventually("node 1 waits for 4 and 5", func() bool { return slices.Equal(c.node(1).Status().WaitingFor, []NodeID{4, 5}) })
			// A process crash must not make the disk count as verified.
			c.kill(1, 2, 3)
			c.start(1, 2, 3)
			c.never("an unverified node took part", func() bool { return len(c.leading(0)) > 0 || c.answers(1, 0) })
			end(c)
			c.fill("b", 1, 0)
			c.expect(4, 1, 2, 3)
		})
	}
}

func TestTheOperatorCanReviveAMajorityOfOldDisks(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 3, 1, nil)
		c.must(c.node(1).TransferLeader(c.ctx, 0, 1))
		c.fill("a", 2, 0)
		c.expect(2, c.ids...)
		old2, old3 := c.copyDisk(2), c.copyDisk(3)
		c.fill("b", 5, 0)
		c.expect(7, c.ids...)
		c.waitAcknowledged()
		c.kill(2, 3)
		c.setDisk(2, old2)
		c.setDisk(3, old3)
		c.start(2, 3)
		c.never("old disks answered", func() bool { return c.answers(2, 0) || c.answers(3, 0) })
		c.node(2).TrustDisk()
		c.expect(7, c.ids...)
	})
}

func TestDiskFailuresStopTheNode(t *testing.T) {
	cases := map[string]struct {
		op   errorfs.OpKind
		err  error
		want string
	}{
		"failed fsync": {errorfs.OpFileSyncData, syscall.EIO, "fsync /raft/"},
		"full disk":    {errorfs.OpFileWriteAt, syscall.ENOSPC, "no space left"},
	}
	for name, fault := range cases {
		runVirtual(t, name, func(t *testing.T) {
			c := newCluster(t, 2, 2, 1, nil)
			leader := c.leader(0)
			follower := c.node(c.others(leader.self)[0])
			c.beforeIO.Store(new(func(id NodeID, op errorfs.Op) error {
				if id == follower.self && op.Kind == fault.op {
					return fault.err
				}
				return nil
			}))
			result := make(chan error)
			go func() {
				_, err := leader.Propose(c.ctx, 0, []byte("a"))
				result <- err
			}()
			<-follower.Done()
			if err := follower.Err(); !errors.Is(err, fault.err) || !strings.Contains(err.Error(), fault.want) {
				t.Errorf("stopped with %v", err)
			}
			if err := follower.Barrier(c.ctx, 0); !errors.Is(err, ErrStopped) {
				t.Errorf("barrier after the failure: %v", err)
			}
			c.kill(follower.self)
			if err := <-result; !errors.Is(err, ErrUnknownOutcome) {
				t.Errorf("the proposal ended with %v", err)
			}
		})
	}
}

func TestAFailedApplyStopsTheNode(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, 1, 1, nil)
		broken := errors.New("broken")
		c.beforeApply.Store(new(func(NodeID, ShardID, []byte) error { return broken }))
		if _, err := c.leader(0).Propose(c.ctx, 0, []byte("a")); !errors.Is(err, broken) || !errors.Is(err, ErrUnknownOutcome) {
			t.Errorf("got %v", err)
		}
	})
}

// corrupt flips a bit of the given item in a node's log.
func (c *testCluster) corrupt(id NodeID, item string) {
	disk := c.disk(id)
	names, err := disk.List(logDir)
	c.must(err)
	for _, name := range names {
		data, err := disk.UnsafeGetFileDataBuffer(disk.PathJoin(logDir, name))
		c.must(err)
		if i := strings.Index(string(data), item); i >= 0 {
			data[i] ^= 1
			return
		}
	}
	c.t.Fatalf("node %d's log lacks %q", id, item)
}

func TestRottenEntriesNeverReachAPeer(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 2, 1, 1, nil)
		c.fill("precious", 3, 0)
		n := c.node(1)
		c.eventually("the entries leave memory", func() (evicted bool) {
			_ = n.locked(func() { evicted = n.raftGroups[0].log.cached == 0 })
			return evicted
		})
		c.corrupt(1, "precious1")
		if err := n.AddReplica(c.ctx, 0, 2); !errors.Is(err, ErrCorrupt) || len(c.node(2).items(0)) > 1 {
			t.Errorf("got %v, and the peer has %v", err, c.node(2).items(0))
		}
		c.kill(1)
		if err := c.tryStart(1); !errors.Is(err, ErrCorrupt) {
			t.Errorf("started with %v", err)
		}
	})
}

// Damage to the very last batch looks like a torn write, but the mark and the peers know better.
func TestARottenLastBatchCountsAsAnOldDisk(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 3, 1, nil)
		c.must(c.node(1).TransferLeader(c.ctx, 0, 1))
		c.kill(3)
		c.put(0, "precious", 0)
		c.kill(1, 2)
		c.corrupt(2, "precious")
		c.start(2, 3)
		c.never("the shard works without the entry", func() bool { return len(c.leading(0)) > 0 })
		c.start(1)
		c.expect(1, c.ids...)
	})
}

func TestAnotherNodesDiskIsRefused(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 2, 2, 1, nil)
		c.kill(2)
		c.setDisk(2, c.copyDisk(1))
		if err := c.tryStart(2); err == nil || !strings.Contains(err.Error(), "belongs to node 1") {
			t.Errorf("got %v", err)
		}
	})
}

// waitAcknowledged waits until shard 0's leader knows that every follower has its whole log.
func (c *testCluster) waitAcknowledged() {
	c.eventually("every follower has acknowledged", func() (all bool) {
		n := c.leader(0)
		_ = n.locked(func() {
			g := n.raftGroups[0]
			all = g.lead != nil && !slices.ContainsFunc(g.members.voters, func(id replicaID) bool {
				return id != g.id && g.lead.follower(id).match < g.last().index
			})
		})
		return all
	})
}

func TestLeadershipLeavesABadDisk(t *testing.T) {
	faults := map[string]func(context.Context) error{
		"failed": func(context.Context) error { return syscall.EIO },
		"hung": func(ctx context.Context) error {
			<-ctx.Done()
			return nil
		},
	}
	for name, fault := range faults {
		runVirtual(t, name, func(t *testing.T) {
			c := newCluster(t, 3, 3, 1, nil)
			bad := c.leader(0)
			c.beforeIO.Store(new(func(id NodeID, op errorfs.Op) error {
				if id == bad.self && op.Kind == errorfs.OpFileSyncData {
					return fault(c.ctx)
				}
				return nil
			}))
			ctx, cancel := context.WithTimeout(c.ctx, time.Second)
			defer cancel()
			if _, err := bad.Propose(ctx, 0, []byte("!unknown")); !errors.Is(err, ErrUnknownOutcome) {
				t.Errorf("got %v", err)
			}
			c.eventually("the node stands aside", func() bool { return !bad.Leading(0) && !bad.Holds(0) })
			c.put(0, "a", 0)
			c.expect(1, c.others(bad.self)...)
		})
	}
}

// Node 3 is connected, but has not shown that its replica works.
func TestARemovalDoesNotCountOnAReplicaThatIsOnlyConnected(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 3, 1, nil)
		leader := c.node(1)
		c.must(leader.TransferLeader(c.ctx, 0, 1))
		c.kill(3)
		c.reboot(3)
		c.network.Cut(2, 3)
		c.start(3)
		c.eventually("node 3 waits for node 2 alone", func() bool { return slices.Equal(c.node(3).Status().WaitingFor, []NodeID{2}) })
		ctx, cancel := context.WithTimeout(c.ctx, time.Second)
		defer cancel()
		if err := leader.RemoveReplica(ctx, 0, 2); err == nil {
			t.Fatal("the shard's only working follower was removed")
		}
		c.put(0, "a", 0)
	})
}

// A learner may hold an entry that the leader sent and, in a power cut, never synced. No voter can reach that.
func TestALearnersLogSetsNoRecoveryTarget(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 2, 2, 1, nil)
		n, learner := c.node(1), foundingID(3)
		c.must(n.locked(func() {
			g := n.raftGroups[0]
			g.unverified = true
			g.verification.fence = g.term
			m := members{voters: g.members.voters, learners: []replicaID{learner}}
			g.countWitnesses(m, map[NodeID]report{
				2: {foundingID(2), g.term, g.last(), m, true, false},
				3: {learner, g.term, entryID{g.term, g.last().index + 1}, m, true, false},
			})
			if g.unverified {
				t.Error("the replica waits for an entry that only a learner has")
			}
		}))
	})
}

func TestAddingAReplicaWaitsOutASilentLink(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 2, 1, 1, nil)
		c.fill("a", 3, 0)
		n := c.node(1)
		c.eventually("the nodes connect", func() bool { return n.transport.Alive(2) })
		c.network.Cut(1, 2)
		c.eventually("the silence is noticed", func() bool { return !n.transport.Alive(2) })
		added := make(chan error, 1)
		go func() { added <- n.AddReplica(c.ctx, 0, 2) }()
		c.never("it gave up on the node", func() bool { return len(added) > 0 })
		c.network.Heal()
		c.must(<-added)
		c.expect(3, 1, 2)
	})
}
