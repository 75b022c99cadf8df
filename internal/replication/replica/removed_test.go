package replica

import (
	"testing"

	"github.com/grouplog/grouplog/internal/lab/bubble"
)

func TestAStartDeletesTheDataThatARemovalLeft(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 3, 1, nil)
		c.put(0, "a", 0)
		c.expect(1, 1, 2, 3)
		stored, _ := c.node(3).machines.Load(ShardID(0))
		data := stored.(*listMachine).current()
		c.must(c.node(1).RemoveReplica(c.ctx, 0, 3))
		c.eventually("the replica is deleted", func() bool { return len(c.node(3).items(0)) == 0 })
		c.kill(3)
		// This is the disk of a crash between the tombstone and the deletion.
		left, err := openListMachine(c.disk(3), 0)
		c.must(err)
		left.set(data)
		c.must(left.Flush())
		c.start(3)
		c.kill(3)
		left, err = openListMachine(c.disk(3), 0)
		c.must(err)
		if items := left.current().Items; len(items) > 0 {
			t.Errorf("the removed replica still holds %v", items)
		}
	})
}
