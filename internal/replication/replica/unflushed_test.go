package replica

import (
	"bytes"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/lab/bubble"
)

// smallDisk holds a node's log, and is measured only when the host asks for that.
type smallDisk struct {
	host       atomic.Pointer[Host]
	size, used atomic.Int64
}

func (d *smallDisk) Space() (free, kept int64) { return d.size.Load() - d.used.Load(), 1 << 20 }

func (d *smallDisk) Remeasure() {
	if h := d.host.Load(); h != nil {
		d.used.Store(h.Status().LogBytes)
	}
}

func TestANodeCatchesUpOnlyAsFarAsItsDiskHasRoom(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		disk := new(smallDisk)
		disk.size.Store(6 << 20)
		c := newCluster(t, 3, 3, 2, func(cfg *Config) {
			if cfg.Transport.Self() == 3 {
				cfg.Disk = disk
			}
		})
		c.kill(3)
		c.fill("missed", 40, 200<<10)
		c.start(3)
		disk.host.Store(c.node(3).Host)
		time.Sleep(time.Minute)
		if used, size := c.node(3).Status().LogBytes, disk.size.Load(); used > size || used < size/2 {
			t.Fatalf("the log takes %d bytes of a disk of %d", used, size)
		}
		disk.size.Store(22 << 20) // which is enough only if flushed entries count for what they take
		c.expect(40, c.ids...)
	})
}

func TestFullDisksStillElectALeader(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 3, 1, func(cfg *Config) { cfg.Disk = new(smallDisk) })
		leader := c.leader(0).self
		c.kill(leader)
		c.expect(0, c.others(leader)...)
		c.leader(0)
	})
}

func TestALeaderProposesOnlyAsMuchAsItsDiskCanStore(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		disk := new(smallDisk)
		disk.size.Store(6 << 20)
		c := newCluster(t, 1, 1, 1, func(cfg *Config) { cfg.Disk = disk })
		leader := c.leader(0)
		disk.host.Store(leader.Host)
		var err error
		for range 100 {
			_, err = leader.Propose(c.ctx, 0, bytes.Repeat([]byte("x"), 200<<10))
			time.Sleep(time.Second)
		}
		if used, size := leader.Status().LogBytes, disk.size.Load(); !errors.Is(err, ErrNoRoom) || used > size || used < size/2 {
			t.Fatalf("%v: the log takes %d bytes of a disk of %d", err, used, size)
		}
		if _, err := leader.Propose(c.ctx, 0, []byte("a trim")); err != nil {
			t.Error(err)
		}
	})
}
