package node

import (
	"context"
	"syscall"
	"time"

	"github.com/grouplog/grouplog/internal/base/cores"
	"github.com/grouplog/grouplog/internal/base/wakeups"
)

// governCores batches events only while replication is busy. Callers then wait for its group commit anyway, and a lone caller is never slowed.
func (n *Node) governCores(ctx context.Context) {
	cores.Govern(ctx, cpuTime, func(until time.Time) {
		if n.Host.Busy() {
			wakeups.BatchEvents(until, n.Host.Lull)
		}
	})
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only on bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
