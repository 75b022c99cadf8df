package replica

import (
	"errors"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/lab/bubble"
)

func TestAMachineThatIsRestoredWithItsMarkWaitsForWitnesses(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var generations [4]atomic.Uint64
		c := newCluster(t, 3, 3, 1, func(cfg *Config) { cfg.Generation = generations[cfg.Transport.Self()].Load })
		c.expect(0, c.ids...)
		time.Sleep(time.Second)
		c.kill(2, 3)
		c.start(2)
		c.expect(0, 1, 2) // the same generation's mark still counts
		c.kill(2)
		old, marks := c.copyDisk(2), c.marks[2]
		c.must(os.Rename(marks, marks+".memory")) // which keeps the mark's inode and times
		c.start(2)
		c.node(2).TrustDisk()
		c.put(0, "acknowledged", 0)
		c.kill(1, 2)
		c.setDisk(2, old)
		c.must(errors.Join(os.RemoveAll(marks), os.Rename(marks+".memory", marks)))
		generations[2].Add(1)

		c.start(2, 3)
		c.mustNotServeWithout("acknowledged")
		c.start(1)
		c.expect(1, c.ids...)
	})
}

func TestARestoredMachineTakesNoFurtherStep(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var generations [4]atomic.Uint64
		c := newCluster(t, 3, 3, 1, func(cfg *Config) { cfg.Generation = generations[cfg.Transport.Self()].Load })
		c.kill(1)
		c.expect(0, 2, 3)
		generations[2].Add(1)
		if c.answers(3, 0) || c.answers(2, 0) || !errors.Is(c.node(2).Err(), ErrMachineRestored) {
			t.Errorf("the restored node still counts towards a majority, or has stopped for %v", c.node(2).Err())
		}
	})
}
