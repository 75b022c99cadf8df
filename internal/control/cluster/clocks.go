package cluster

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/replication/peer"
	"github.com/grouplog/grouplog/internal/replication/peer/rpc"
)

const (
	// A node reads its peers' clocks once in clockPeriod, and each for the first time as soon as it can.
	clockPeriod, firstClockPeriod = time.Second, 50 * time.Millisecond
	// clockTimeout bounds the error of a reading.
	clockTimeout = time.Second
	// ClockTolerance is how far a node's clock may be from its peers' and still be used.
	ClockTolerance = 2 * clockTimeout
)

// clocks holds what the wall clocks of the other nodes showed when this node started, as their latest readings imply.
// The monotonic clock carries those forward, so a jump of this node's wall clock is outvoted from its first instant.
type clocks struct {
	readings map[peer.NodeID]time.Time // belongs to readClocks
	votes    atomic.Pointer[clockVotes]
}

type clockVotes struct {
	peers []time.Time // in order
	nodes int         // whose clocks count, with this one
	least int         // clocks that it takes to tell the time
}

// Time returns bounds on the present that a minority of wrong clocks cannot move. Stamp with latest, and let things expire by
// Ago. Both are this node's own time, unless that is outvoted or in dispute.
// While too few clocks are known, earliest is the zero time. Neither is for measuring a wait.
func (c *Cluster) Time() (earliest, latest time.Time) {
	own, votes := clock.Now(), c.clocks.votes.Load()
	earliest, latest = votes.bounds(own, own.Sub(c.started))
	if earliest.IsZero() || votes.mayAllBeWrong() {
		return time.Time{}, latest
	}
	c.past.observe(earliest, own.Sub(c.started))
	return earliest, latest
}

// mayAllBeWrong reports whether the known clocks are a minority of all. They may still be a majority of the meta shard's.
func (v *clockVotes) mayAllBeWrong() bool { return v == nil || 2*(len(v.peers)+1) < v.nodes }

// knownTime is Time by the clocks of any nodes that can serve. It does for tokens, but nothing may be deleted by it.
func (c *Cluster) knownTime() (earliest, latest time.Time) {
	own := clock.Now()
	return c.clocks.votes.Load().bounds(own, own.Sub(c.started))
}

// reachedTime is the earlier bound of knownTime.
func (c *Cluster) reachedTime() time.Time {
	earliest, _ := c.knownTime()
	return earliest
}

// until returns what is left of a certificate's life, by this node's clock only if it knows no better.
func (c *Cluster) until(expires time.Time) time.Duration {
	return expires.Sub(cmp.Or(c.reachedTime(), clock.Now()))
}

// Now returns the time to stamp things with: the later bound of Time.
func (c *Cluster) Now() time.Time {
	_, latest := c.Time()
	return latest
}

// AwaitTime is knownTime, after a short wait if too few clocks are known. So it is for a moment after a start or an upgrade.
func (c *Cluster) AwaitTime() (earliest, latest time.Time) {
	for waited := time.Duration(0); ; waited += firstClockPeriod {
		earliest, latest = c.knownTime()
		if !earliest.IsZero() || waited >= clockTimeout {
			return earliest, latest
		}
		time.Sleep(firstClockPeriod)
	}
}

func (v *clockVotes) enough() bool { return v != nil && len(v.peers)+1 >= v.least }

// bounds returns the latest time that a majority of clocks have reached, and the earliest that a majority have not passed.
// If fewer than a majority are known, all of them must.
func (v *clockVotes) bounds(own time.Time, running time.Duration) (earliest, latest time.Time) {
	if !v.enough() {
		return time.Time{}, own
	}
	// This node's clock has a given rank among all, unless it is below the peer before that rank or above the one at it.
	ranked := func(rank int) time.Time {
		if rank > 0 {
			if below := v.peers[rank-1].Add(running); below.Sub(own) > ClockTolerance {
				return below
			}
		}
		if rank < len(v.peers) {
			if above := v.peers[rank].Add(running); own.Sub(above) > ClockTolerance {
				return above
			}
		}
		return own
	}
	known := len(v.peers) + 1
	// One more clock than may be wrong is enough. But the bounds must not cross, which they could if an even number were all known.
	majority := min(known, max((v.nodes+1)/2, known/2+1))
	return ranked(known - majority), ranked(majority - 1)
}

func serveClock(context.Context, struct{}) (int64, error) { return clock.Now().UnixMilli(), nil }

func (c *Cluster) watchClocks(ctx context.Context) {
	var read time.Time
	for period := time.Duration(0); loops.Rest(ctx, period); {
		period = clockPeriod
		due := clock.Since(read) >= clockPeriod || !c.clocks.votes.Load().enough()
		for _, id := range c.clockVoters(c.View()) {
			if _, heard := c.clocks.readings[id]; !heard && id != c.self {
				period, due = firstClockPeriod, due || c.transport.Alive(id)
			}
		}
		if due {
			read = clock.Now()
			answered := c.readClocks(ctx)
			c.Time() // which notes a jump
			c.followClocks(ctx, answered)
		}
		if !c.clocks.votes.Load().enough() {
			period = firstClockPeriod
		}
	}
}

// readClocks keeps the last reading of a node that is out of reach, since that still tells the time. It returns who has answered.
func (c *Cluster) readClocks(ctx context.Context) []peer.NodeID {
	ctx, cancel := context.WithTimeout(ctx, clockTimeout)
	defer cancel()
	view := c.View()
	ids := c.clockVoters(view)
	fresh, _ := rpc.Broadcast(ctx, c.linked(ids), func(ctx context.Context, id peer.NodeID, none struct{}) (time.Time, error) {
		asked := clock.Now()
		ms, err := call[int64](ctx, c, id, methodClock, none)
		took := clock.Since(asked)
		if took > clockTimeout { // this node was paused
			err = context.DeadlineExceeded
		}
		return time.UnixMilli(ms).Add(-asked.Sub(c.started) - took/2), err
	}, struct{}{})
	maps.Copy(c.clocks.readings, fresh)
	maps.DeleteFunc(c.clocks.readings, func(id peer.NodeID, _ time.Time) bool { return !slices.Contains(ids, id) })
	if holders := view.Holders(placement.MetaShard); len(holders) > 0 {
		// No node serves without a majority of the meta shard, so asking for as many clocks costs no availability.
		peers := slices.SortedFunc(maps.Values(c.clocks.readings), time.Time.Compare)
		c.clocks.votes.Store(&clockVotes{peers: peers, nodes: len(ids), least: len(holders)/2 + 1})
	}
	return slices.Collect(maps.Keys(fresh))
}

// clockVoters returns this node and the storage nodes that have joined. Relays come in any number, and must not outvote those.
func (c *Cluster) clockVoters(view *placement.View) []peer.NodeID {
	return append([]peer.NodeID{c.self}, slices.DeleteFunc(view.StorageNodes(), func(id peer.NodeID) bool { return id == c.self })...)
}

func (c *Cluster) clockHealth(h *Health) {
	own, votes := clock.Now(), c.clocks.votes.Load()
	earliest, latest := votes.bounds(own, own.Sub(c.started))
	linked := placement.Count(c.clockVoters(c.View()), func(id peer.NodeID) bool { return id != c.self && c.transport.Alive(id) })
	switch {
	case votes == nil || len(votes.peers) < linked:
		h.Warnings = append(h.Warnings, "reading the other nodes' clocks")
	case earliest.IsZero():
	case latest.Sub(earliest) > ClockTolerance:
		h.Notices = append(h.Notices, fmt.Sprintf("the clocks that it knows differ by %v, and have no majority", latest.Sub(earliest).Round(time.Second)))
	case !latest.Equal(own):
		h.Notices = append(h.Notices, fmt.Sprintf("its clock is off by %v from the other nodes', so it uses theirs", own.Sub(latest).Round(time.Second)))
	}
}
