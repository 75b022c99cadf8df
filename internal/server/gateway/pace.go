package gateway

import (
	"maps"
	"time"

	"github.com/grouplog/grouplog/internal/base/cores"
)

const (
	// A region's first burst of changes is sent at once. Further ones gather for leastGap, or for up to longestGap as the node's cores fill.
	burst                = 3
	leastGap, longestGap = 200 * time.Millisecond, time.Second
	gapsGrowFrom         = 0.5
	// gapPerReader has the sending of one region take a fraction of the cores.
	gapPerReader = 40 * time.Microsecond
)

// paces bound how often each region's changes are sent, so that what a busy one costs follows time and not its writes. A region's tables
// go together, since one upload often writes several. Each has a leaky bucket, kept as the times at which it has room and is empty.
type paces map[string]pace

type pace struct{ roomAt, emptyAt time.Time }

// wait returns how long a region's changes are still to gather.
func (p paces) wait(region string, now time.Time) time.Duration {
	if wait := p[region].roomAt.Sub(now); wait <= longestGap { // or the clock has jumped
		return max(wait, 0)
	}
	return 0
}

// sent notes that a region's changes have gone to so many readers, on a node with this share of its CPU taken.
func (p paces) sent(region string, now time.Time, readers int, busy float64) {
	gap := leastGap + time.Duration(max(busy-gapsGrowFrom, 0)/(1-gapsGrowFrom)*float64(longestGap-leastGap))
	sending := min(gapPerReader*time.Duration(readers/cores.All), longestGap)
	gap = min(max(gap, sending), longestGap)
	backlog := min(max(p[region].emptyAt.Sub(now), 0)+gap, burst*gap)
	p[region] = pace{now.Add(max(backlog-(burst-1)*gap, sending)), now.Add(backlog)}
}

func (p paces) forgetEmpty(now time.Time) {
	maps.DeleteFunc(p, func(_ string, b pace) bool { return b.emptyAt.Before(now) })
}
