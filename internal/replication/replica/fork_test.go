package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"
)

// fork has nodes 2 and 3 go on without entries that nodes 1 and 2 committed. Node 1 is left down.
func (c *testCluster) fork(lost, later int) {
	c.must(c.node(1).TransferLeader(c.ctx, 0, 1))
	c.put(0, "common", 0)
	c.expect(1, 1, 2, 3)
	c.kill(3)
	old := c.copyDisk(2)
	c.fill("lost", lost, 0)
	c.put(0, "the entry that records the commit", 0)
	c.kill(1, 2)
	c.setDisk(2, old)
	c.start(2, 3)
	c.node(2).TrustDisk()
	c.must(c.node(3).TransferLeader(c.ctx, 0, 3))
	c.fill("later", later, 0)
}

func TestAReplicaOfAnotherHistoryKeepsItsDataAndHarmsNobody(t *testing.T) {
	for _, lengths := range [][2]int{{20, 1}, {1, 1}, {1, 20}} {
		lost, later := lengths[0], lengths[1]
		runVirtual(t, fmt.Sprint(lost, " lost and ", later, " later"), func(t *testing.T) {
			c := newCluster(t, 3, 3, 1, nil)
			c.fork(lost, later)
			for range 2 { // a restart forgets the fork
				c.kill(1)
				c.start(1)
				c.mustNotServeWithout("later0")
				if s := c.state(1); s.State != StateForked || !slices.Contains(c.node(1).items(0), "lost0") {
					t.Fatalf("node 1 is %s, and holds %q", s.State, c.node(1).items(0))
				}
			}

			// The repair in the manual. Node 1's return has cost node 2 its id.
			c.kill(1)
			c.setDisk(1, vfs.NewCrashableMem())
			c.start(1)
			time.Sleep(5 * time.Second)
			c.node(2).TrustDisk()
			c.put(0, "next", 0)
			c.waitHealthy(c.ids...)
			c.expect(2+later, c.ids...)
		})
	}
}

// forkInOneTerm is like fork, but node 2 wins the same term in both histories, so that only their content differs.
func (c *testCluster) forkInOneTerm(lost, later int) {
	c.must(c.node(1).TransferLeader(c.ctx, 0, 1))
	c.expect(0, c.ids...)
	c.kill(3)
	c.put(0, "common", 0) // so that node 3 can win no election
	c.expect(1, 1, 2)
	old := c.copyDisk(2)
	c.must(c.node(2).TransferLeader(c.ctx, 0, 2))
	c.fill("lost", lost, 0)
	c.expect(1+lost, 1, 2)
	term := c.state(1).Term
	c.kill(1, 2)
	c.setDisk(2, old)
	c.start(2, 3)
	c.node(2).TrustDisk()
	c.fill("later", later, 0)
	c.expect(1+later, 2, 3)
	if again := c.state(2).Term; again != term {
		c.t.Fatalf("the histories have the terms %d and %d", term, again)
	}
}

func TestAForkWithinOneTermIsFoundByContent(t *testing.T) {
	for _, lengths := range [][2]int{{20, 1}, {2, 1}, {1, 1}, {3, 3}, {1, 2}, {2, 20}} {
		lost, later := lengths[0], lengths[1]
		runVirtual(t, fmt.Sprint(lost, " lost and ", later, " later"), func(t *testing.T) {
			c := newCluster(t, 3, 3, 1, nil)
			c.forkInOneTerm(lost, later)
			c.start(1)
			c.eventually("a replica and its leader know of the fork", func() bool {
				return len(c.node(1).Forks()) > 0 && len(c.node(2).Forks())+len(c.node(3).Forks()) > 0
			})
			// Either side may have won the election that node 1's return causes. The other is set aside, and they do not mix.
			aside := c.node(1).Forks()[0].Node
			c.never("a replica of the other history answers", func() bool { return c.state(aside).State != StateForked || c.answers(aside, 0) })
			for id, foreign := range map[NodeID]string{1: "later", 2: "lost", 3: "lost"} {
				if items := c.node(id).items(0); slices.ContainsFunc(items, func(item string) bool { return strings.HasPrefix(item, foreign) }) {
					t.Fatalf("node %d holds %q", id, items)
				}
			}

			// The repair in the manual.
			c.kill(1)
			c.setDisk(1, vfs.NewCrashableMem())
			c.start(1)
			time.Sleep(5 * time.Second)
			c.node(2).TrustDisk()
			if c.state(3).State == StateForked { // both are, if node 1 has won
				c.node(3).TrustDisk()
			}
			c.put(0, "next", 0)
			c.waitHealthy(c.ids...)
			c.expect(2+later, c.ids...)
		})
	}
}

func TestAFingerprintOutlivesRaftsOwnEntriesAndCompaction(t *testing.T) {
	l := &entryLog{first: 1}
	l.put(1, []*slot{{}, {size: 1, sum: 7}, {}, {size: 1, sum: 8, kind: pb.EntryConfChange}, {size: 1, sum: 9}})
	for _, dropped := range []uint64{0, 3, 5} {
		l.dropThrough(dropped)
		for index, want := range []uint32{0, 0, 7, 7, 7, 9, 0} {
			if index := uint64(index); index >= dropped && l.fingerprint(index).sum != want {
				t.Errorf("without %d entries, the fingerprint at %d is %d, want %d", dropped, index, l.fingerprint(index).sum, want)
			}
		}
	}
	if l.dropThrough(8); l.fingerprint(8) != (fingerprint{}) {
		t.Error("a fingerprint is kept across a gap")
	}
}
