package cluster

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/replication/peer"
	"github.com/grouplog/grouplog/internal/replication/replica"
)

// Disk is the space on the file system of a node's data folder, in bytes.
type Disk struct {
	Free  uint64 `json:"free"`
	Total uint64 `json:"total"`
	// Reserve is kept from new writes, for storing and compacting those that were accepted.
	Reserve uint64 `json:"reserve"`
}

// Low reports whether only the reserve is left.
func (d Disk) Low() bool { return d.Free < d.Reserve }

// WarnAt is the free space under which the operator is warned.
func (d Disk) WarnAt() uint64 { return d.Reserve + min(d.Total/10, 50<<30) }

// Disk returns this node's last measure of its disk. It is zero if there is none.
func (c *Cluster) Disk() Disk { return *c.disk.Load() }

// watchDisk measures the disk, and does so often while it is nearly full, since an import fills 100 MB a second.
func (c *Cluster) watchDisk(ctx context.Context) {
	for period := time.Duration(0); loops.Sleep(ctx, period); {
		disk, err := c.config.Disk()
		if err != nil {
			slog.Warn("cannot measure the disk's free space", "error", err)
			period = time.Minute
			continue
		}
		old := c.disk.Swap(&disk)
		if old.Low() != disk.Low() {
			slog.Warn("the disk's free space has crossed its reserve", "low", disk.Low(), "free", disk.Free, "reserve", disk.Reserve)
			c.tellCondition()
		}
		c.stepAsideIfFull(disk)
		period = time.Second
		if disk.Free < disk.Reserve+1<<30 {
			period = 50 * time.Millisecond
		}
	}
}

// CheckSpace refuses writes to a shard that could not commit them without a disk which is down to its reserve.
// While a majority has room, one node's disk holds up nobody.
func (c *Cluster) CheckSpace(shard replica.ShardID) error {
	holders := c.Holders(shard)
	low := func(id peer.NodeID) bool { return c.conditionOf(id)&diskLow != 0 }
	at := slices.IndexFunc(holders, low)
	if at < 0 || placement.Count(holders, func(id peer.NodeID) bool { return !low(id) && c.transport.Alive(id) }) >= placement.Majority(len(holders)) {
		return nil
	}
	refusal := wire.Refuse(wire.CodeOverloaded, "the disk of node %s is nearly full, so writes wait until the operator makes room", c.View().Name(holders[at]))
	refusal.RetryAfterMS = 10_000
	return refusal
}

// stepAsideIfFull takes this node out of replication when others go on writing and half of its reserve is gone.
// It would otherwise stop at a failed write, and need a restart. It returns when the whole reserve is free.
func (c *Cluster) stepAsideIfFull(disk Disk) {
	if !disk.Low() {
		c.diskFull.Store(false)
	}
	if disk.Free >= disk.Reserve/2 || c.diskFull.Load() {
		return
	}
	view, written := c.View(), false
	for shard := placement.FleetShard; int(shard) < len(view.Placement); shard++ {
		written = written || view.Placement[shard].Includes(c.self) && c.CheckSpace(shard) == nil
	}
	if !written {
		return
	}
	slog.Error("leaving replication until the disk has room", "free", disk.Free, "needed", disk.Reserve)
	c.diskFull.Store(true)
	for _, n := range view.Nodes {
		c.transport.Forget(n.ID) // VerifyPeer refuses them from now on
		c.transport.Connect(n.ID)
	}
}

func (c *Cluster) diskHealth(h *Health) {
	disk := c.Disk()
	free, reserve := humanize.IBytes(disk.Free), humanize.IBytes(disk.Reserve)
	switch {
	case c.diskFull.Load():
		h.Faults = append(h.Faults, fmt.Sprintf("disk full: it has %s free, and replicates again at %s", free, reserve))
	case disk.Low():
		h.Notices = append(h.Notices, fmt.Sprintf("DISK NEARLY FULL: %s free, and writes that need this node are refused under %s", free, reserve))
	case disk.Free < disk.WarnAt():
		h.Notices = append(h.Notices, fmt.Sprintf("disk is filling: %s free, and writes are refused under %s", free, reserve))
	}
}
