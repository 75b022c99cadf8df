package cluster

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/grouplog/grouplog/internal/base/clock"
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
	for period := time.Duration(0); loops.Rest(ctx, period); {
		disk, err := c.measureDisk()
		if err != nil {
			slog.Warn("cannot measure the disk's free space", "error", err)
			period = time.Minute
			continue
		}
		c.stepAsideIfFull(ctx, disk)
		period = time.Second
		if disk.Free < disk.Reserve+1<<30 {
			period = 50 * time.Millisecond
		}
	}
}

func (c *Cluster) measureDisk() (Disk, error) {
	disk, err := c.config.Disk()
	if err != nil {
		return disk, err
	}
	old := c.disk.Swap(&disk)
	if old.Low() != disk.Low() {
		slog.Warn("the disk's free space has crossed its reserve", "low", disk.Low(), "free", disk.Free, "reserve", disk.Reserve)
		c.tellCondition()
	}
	return disk, nil
}

// EntrySpace lets this node catch up until its disk is down to the last share of its reserve.
func (c *Cluster) EntrySpace() replica.Disk { return entrySpace{c} }

type entrySpace struct{ c *Cluster }

func (s entrySpace) Space() (free, kept int64) {
	disk := s.c.Disk()
	if disk.Total == 0 { // it cannot be measured
		return math.MaxInt64, 0
	}
	return int64(disk.Free), int64(disk.Reserve / spentShare)
}

func (s entrySpace) Remeasure() { _, _ = s.c.measureDisk() } // watchDisk reports a failure

// CheckSpace refuses writes to a shard that could not commit them without a disk which is down to its reserve.
// While a majority has room, one node's disk holds up nobody, unless it is nearly gone and another shard cannot spare the node.
func (c *Cluster) CheckSpace(shard replica.ShardID) error {
	view := c.View()
	if int(shard) >= len(view.Placement) {
		return nil
	}
	p := view.Placement[shard]
	for _, nodes := range [][]peer.NodeID{p.Holders, p.Target} {
		for _, id := range nodes {
			found := c.conditionOf(id)
			if found&diskSpent != 0 || found&diskLow != 0 && slices.Contains(p.Holders, id) && !c.majorityHasRoom(p.Holders) {
				refusal := wire.Refuse(wire.CodeOverloaded, "the disk of node %s is nearly full, so writes wait until the operator makes room", view.Name(id))
				refusal.RetryAfterMS = 10_000
				return refusal
			}
		}
	}
	return nil
}

func (c *Cluster) majorityHasRoom(holders []peer.NodeID) bool {
	return placement.Count(holders, c.hasRoom) >= placement.Majority(len(holders))
}

func (c *Cluster) hasRoom(id peer.NodeID) bool {
	return c.conditionOf(id)&diskLow == 0 && c.transport.Alive(id)
}

// stepAsideIfFull takes this node out of replication when others go on writing and half of its reserve is gone.
// It would otherwise stop at a failed write, and need a restart. It returns when the whole reserve is free.
// If one of its shards needs it for a majority, it stays or returns for the sake of reads, and has all of them refuse writes.
func (c *Cluster) stepAsideIfFull(ctx context.Context, disk Disk) {
	if !disk.Low() {
		c.diskFull.Store(false)
		c.recall.recalled = false
	}
	view := c.View()
	switch spent := disk.Reserve / spentShare; {
	case c.recall.recalled && disk.Free < spent:
		c.leaveReplication(view, disk)
	case c.diskFull.Load() && disk.Free > spent*3/2 && c.missed(view):
		slog.Warn("returning to replication, since a shard has no majority without this node", "free", disk.Free)
		c.recall.recalled = true
		c.diskSpent.Store(true)
		c.diskFull.Store(false)
	}
	full := disk.Free < disk.Reserve/2 && !c.diskFull.Load()
	needed := full && slices.ContainsFunc(view.Placement, func(p placement.Replicas) bool {
		return slices.Contains(p.Holders, c.self) && !c.majorityHasRoom(p.Holders)
	})
	needed = needed || full && !c.sparedByAll(ctx, view)
	if c.diskSpent.Swap(needed) != needed {
		c.tellCondition()
	}
	if !full || needed {
		return
	}
	written := false
	for shard := placement.FleetShard; int(shard) < len(view.Placement); shard++ {
		written = written || view.Placement[shard].Includes(c.self) && c.CheckSpace(shard) == nil
	}
	if written {
		c.leaveReplication(view, disk)
	}
}

func (c *Cluster) leaveReplication(view *placement.View, disk Disk) {
	c.noteLeaving(view)
	slog.Error("leaving replication until the disk has room", "free", disk.Free, "needed", disk.Reserve)
	c.diskFull.Store(true)
	c.dropLinks()
}

// sparedByAll reports whether each of this node's shards has a majority without it, of voters that work and say that they have room.
// Silence is no such word, nor has a node that is being rebuilt a vote. A no stands for a second.
func (c *Cluster) sparedByAll(ctx context.Context, view *placement.View) bool {
	if clock.Since(c.notSpared) < time.Second {
		return false
	}
	spared := c.ask(ctx, view).spare(view, c.self)
	if !spared {
		c.notSpared = clock.Now()
	}
	return spared
}

func (r reports) spare(view *placement.View, node peer.NodeID) bool {
	for id, led := range r.leaders(view) {
		works := func(m replica.Member) bool {
			return m.Node != node && !r[m.Node].Disk.Low() && r.holds(m.Node, replica.ShardID(id))
		}
		if slices.Contains(view.Placement[id].Holders, node) && (led.Leader == 0 || spareFailures(led.Members, works) < 0) {
			return false
		}
	}
	return true
}

// RoomForCopy refuses the download of a shard that this node's disk has no room for. One that it holds may use half of the reserve, since
// the copy replaces older data, and only so can a trim reach it. Any other must leave more than the reserve, or writes would be refused.
func (c *Cluster) RoomForCopy(shard replica.ShardID) error {
	disk := c.Disk()
	least := disk.Reserve / 2
	if !slices.Contains(c.Holders(shard), c.self) {
		least += disk.Reserve
	}
	if disk.Free < least && shard != placement.MetaShard {
		return fmt.Errorf("this node's disk has only %s free", humanize.IBytes(disk.Free))
	}
	return nil
}

// DiskHungAfter is how long a write has waited when its disk counts as hung.
const DiskHungAfter = 10 * time.Second

func (c *Cluster) diskHealth(h *Health, writing time.Duration) {
	if c.Trial != nil {
		writing = max(writing, c.Trial(false))
	}
	if writing >= DiskHungAfter {
		h.Faults = append(h.Faults, fmt.Sprint("its disk has not answered for ", writing.Round(time.Second)))
	}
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
