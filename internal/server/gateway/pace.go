package gateway

import (
	"maps"
	"time"

	"github.com/grouplog/grouplog/internal/base/cores"
)

const (
	// As the share of a node's CPU that is taken rises from calm to pressed, changes reach its live replies later and for less work.
	calm, pressed = 0.4, 0.8
	// A region's first burst of changes is sent at once. Further ones gather for leastGap, or for up to longestGap as the node's cores fill.
	burst                = 3
	leastGap, longestGap = 200 * time.Millisecond, time.Second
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

// byLoad returns a time between two, by how busy the node is.
func (g *Gateway) byLoad(least, longest time.Duration) time.Duration {
	load := min(max(g.cluster.Busy(g.transport.Self())-calm, 0)/(pressed-calm), 1)
	return least + time.Duration(load*float64(longest-least))
}

// sent notes that a region's changes have gone to so many readers.
func (p paces) sent(region string, now time.Time, readers int, gap time.Duration) {
	sending := min(gapPerReader*time.Duration(readers/cores.All), longestGap)
	gap = max(gap, sending)
	backlog := min(max(p[region].emptyAt.Sub(now), 0)+gap, burst*gap)
	p[region] = pace{now.Add(max(backlog-(burst-1)*gap, sending)), now.Add(backlog)}
}

func (p paces) forgetEmpty(now time.Time) {
	maps.DeleteFunc(p, func(_ string, b pace) bool { return b.emptyAt.Before(now) })
}
