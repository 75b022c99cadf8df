package node

import (
	"context"
	"time"

	"github.com/grouplog/grouplog/internal/base/cores"
	"github.com/grouplog/grouplog/internal/base/priority"
	"github.com/grouplog/grouplog/internal/base/wakeups"
)

// governCores batches events only while replication is busy. Callers then wait for its group commit anyway, and a lone caller is never slowed.
func (n *Node) governCores(ctx context.Context) {
	cores.Govern(ctx, cores.Used, func(until time.Time) {
		if n.Host.Busy() {
			wakeups.BatchEvents(until, n.lull)
		}
	})
}

// lull is Host.Lull, but there is none while slices of work wait for an idle core.
func (n *Node) lull() (begins, ends time.Duration) {
	begins, ends = n.Host.Lull()
	if priority.Waiting() {
		begins = ends
	}
	return begins, ends
}
