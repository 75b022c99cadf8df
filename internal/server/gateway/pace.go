package gateway

import (
	"maps"
	"time"

	"github.com/grouplog/grouplog/internal/base/cores"
)

const (
	// As the share of a node's CPU that is taken rises from calm to pressed, changes reach its live replies later and for less work.
	calm, pressed = 0.4, 0.8
	// Between these figures of Cluster.Busy, requests queue for a core longer and longer, and changes give way to them.
	queueing, swamped = 1.05, 1.3
	// A region's first burst of changes is sent at once. Further ones gather for leastGap, or for up to longestGap as the node's cores fill.
	burst                = 3
	leastGap, longestGap = 200 * time.Millisecond, time.Second
	// On a swamped node only the first is sent at once, and the next gather for longestHold. Few regions are busy enough for a gap to save anything.
	longestHold = 3 * time.Second
	// A hold ends before mostGathered bytes have gathered, so that they fit a reader's queue. Packets that large are full anyway.
	mostGathered = maxWrite / 2
	// gapPerReader has the sending of one region take a fraction of the cores.
	gapPerReader = 40 * time.Microsecond
)

// A busyness is a node's Cluster.Busy.
type busyness float64

func (g *Gateway) busyness() busyness { return busyness(g.cluster.Busy(g.transport.Self())) }

// gap returns a time between two, by how full the node's cores are.
func (b busyness) gap(least, longest time.Duration) time.Duration {
	return least + b.between(calm, pressed, longest-least)
}

// hold returns part of a time, by how long requests queue for those cores.
func (b busyness) hold(longest time.Duration) time.Duration {
	return b.between(queueing, swamped, longest)
}

func (b busyness) between(low, high busyness, whole time.Duration) time.Duration {
	return time.Duration(float64(min(max(b-low, 0)/(high-low), 1)) * float64(whole))
}

// paces bound how often each region's changes are sent, so that what a busy one costs follows time and not its writes. A region's tables
// go together, since one upload often writes several. Each has a leaky bucket, kept as the times at which it has room and is empty.
type paces map[string]pace

type pace struct{ sentAt, roomAt, emptyAt time.Time }

// A volume is how many readers a region's changes have gone to, and the most bytes that one of them can have had.
type volume struct{ readers, bytes int }

// wait returns how long a region's changes are still to gather.
func (p paces) wait(region string, now time.Time) time.Duration {
	if wait := p[region].roomAt.Sub(now); wait <= longestHold { // or the clock has jumped
		return max(wait, 0)
	}
	return 0
}

// sent notes that a region's changes have gone out.
func (p paces) sent(region string, now time.Time, v volume, b busyness) {
	last, hold := p[region], b.hold(longestHold)
	if took := now.Sub(last.sentAt); took < 2*longestHold {
		hold = min(hold, took*mostGathered/time.Duration(max(v.bytes, 1)))
	}
	sending := min(gapPerReader*time.Duration(v.readers/cores.All), longestGap)
	gap := max(b.gap(leastGap, longestGap), sending)
	backlog := min(max(last.emptyAt.Sub(now), 0)+gap, burst*gap)
	p[region] = pace{now, now.Add(max(backlog-(burst-1)*gap, sending, hold)), now.Add(backlog)}
}

func (p paces) forgetOld(now time.Time) {
	maps.DeleteFunc(p, func(_ string, b pace) bool { return now.Sub(b.sentAt) > 2*longestHold })
}
