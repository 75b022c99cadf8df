package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// fork has nodes 2 and 3 go on without entries that nodes 1 and 2 committed. Node 1 is left down.
func (c *testCluster) fork(lost, later int) {
	c.must(c.node(1).TransferLeader(c.ctx, 0, 1))
	c.put(0, "common", 0)
	c.expect(1, c.ids...)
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
