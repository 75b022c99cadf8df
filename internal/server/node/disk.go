package node

import (
	"math"

	"github.com/grouplog/grouplog/internal/control/cluster"
)

// measureDisk reserves room for the writes that wait in memory, and for a compaction.
func (n *Node) measureDisk() (cluster.Disk, error) {
	usage, err := n.FS.GetDiskUsage(n.Dir)
	return cluster.Disk{Free: usage.AvailBytes, Total: usage.TotalBytes, Reserve: min(usage.TotalBytes/4, uint64(n.Memory)/2+256<<20)}, err
}

// diskSpace measures afresh, since compactions can write faster than the disk is watched. A disk that cannot be measured limits nothing.
func (n *Node) diskSpace() (free, reserve uint64) {
	disk, err := n.measureDisk()
	if err != nil {
		return math.MaxInt64, 0
	}
	return disk.Free, disk.Reserve
}
