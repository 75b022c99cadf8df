package replica

import (
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/lab/bubble"
	"github.com/grouplog/grouplog/internal/replication/peer/peertest"
)

func TestANodeIsCatchingUpOnlyWhileItLacksMuch(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newClusterOn(t, peertest.NewDistantNetwork(50*time.Millisecond), 3, 3, 1, nil)
		c.kill(3)
		c.fill("few", 10, 0)
		c.start(3)
		c.never("it is catching up after a short absence", c.node(3).CatchingUp)
		c.kill(3)
		c.fill("many", 1100, 16<<10)
		c.start(3)
		c.eventually("it is catching up", c.node(3).CatchingUp)
		c.eventually("it has caught up", func() bool { return !c.node(3).CatchingUp() })
		if !c.node(3).Holds(c.shards[0]) {
			t.Error("it cannot answer yet")
		}
	})
}
