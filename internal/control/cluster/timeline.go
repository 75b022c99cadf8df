package cluster

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"math"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/base/jsonfile"
	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/replication/peer"
	"github.com/grouplog/grouplog/internal/replication/peer/rpc"
)

// Nobody outvotes the clock of a single node, or clocks that all follow one wrong source. So ages are measured on the monotonic
// clock: each node keeps a record of how the cluster's time has run against that. Time in which no node ran looks like a jump,
// and does not count either.

const (
	timelineFormat    = 1
	saveTimelineEvery = time.Minute // a restart loses as much of all ages, unless a peer ran on
	maxStretches      = 64
	// clockLapse is how long a peer's clock may go unread before the peer must say what has happened meanwhile.
	clockLapse = 3 * (clockPeriod + clockTimeout) / 2
)

// Ago returns a time such that whatever was stamped before it is at least so old, however any clocks have jumped.
// While too few clocks are known, or this node may have missed what they did, it is the zero time.
func (c *Cluster) Ago(age time.Duration) time.Time {
	earliest, _ := c.Time()
	if earliest.IsZero() || clock.Since(c.started) >= time.Duration(c.past.knownUntil.Load()) {
		return time.Time{}
	}
	lowest := c.past.lowestSince((clock.Since(c.started) - age).Milliseconds())
	return time.UnixMilli(min(lowest, earliest.Add(-age).UnixMilli()))
}

// stretch is a period without a jump. From SinceMS on the monotonic clock, the cluster's time was that clock plus OffsetMS.
type stretch struct {
	SinceMS  int64 `json:"since_ms"`
	OffsetMS int64 `json:"offset_ms"`
}

func (s stretch) apart(other stretch) int64 {
	return max(s.OffsetMS-other.OffsetMS, other.OffsetMS-s.OffsetMS)
}

// timeline is in order, and its first stretch stands for all time before it too. A value is never modified.
// In memory, its monotonic clock counts from the node's start. On disk and between nodes, it counts from the moment of writing.
type timeline []stretch

func (t timeline) endsLike(s stretch) bool {
	return len(t) > 0 && t[len(t)-1].apart(s) <= ClockTolerance.Milliseconds()
}

func (t timeline) countedFrom(moment time.Duration) timeline {
	moved, ms := make(timeline, len(t)), moment.Milliseconds()
	for i, s := range t {
		moved[i] = stretch{s.SinceMS - ms, s.OffsetMS + ms}
	}
	return moved
}

// lowestSince returns the lowest that the cluster's time has been from a moment on.
func (t timeline) lowestSince(ms int64) int64 {
	lowest := int64(math.MaxInt64)
	for i, s := range slices.Backward(t) {
		if s.SinceMS <= ms || i == 0 {
			return min(lowest, s.OffsetMS+ms)
		}
		lowest = min(lowest, s.OffsetMS+s.SinceMS)
	}
	return lowest
}

// extended makes room by joining the two stretches that differ least, at the lower time of the two, which makes nothing older.
func (t timeline) extended(next stretch) timeline {
	t = slices.Clone(t)
	if len(t) >= maxStretches {
		best := 0
		for i := range len(t) - 1 {
			if t[i].apart(t[i+1]) < t[best].apart(t[best+1]) {
				best = i
			}
		}
		t = slices.Replace(t, best, best+2, stretch{t[best].SinceMS, min(t[best].OffsetMS, t[best+1].OffsetMS)})
	}
	return append(t, next)
}

// pastTime is this node's timeline.
type pastTime struct {
	path    string
	saved   timeline // as the last run left it
	changed chan struct{}
	current atomic.Pointer[timeline]

	followed   map[peer.NodeID]time.Time // until when each peer's past is known; belongs to followClocks
	knownUntil atomic.Int64              // the running time at which that of too many will have lapsed

	mu   sync.Mutex // is held to replace current
	dips dips       // of all nodes' timelines
	// final is set once a peer's timeline has been taken, or this node has seen a jump that a peer may have missed.
	final bool
}

// pastRecord is what a node stores, and tells its peers.
type pastRecord struct {
	Stretches timeline `json:"stretches"`
	Dips      dips     `json:"dips,omitempty"`
}

func (p *pastTime) open(dir string) {
	p.path, p.changed = filepath.Join(dir, "timeline.json"), make(chan struct{}, 1)
	p.followed = map[peer.NodeID]time.Time{}
	var file pastRecord
	if err := jsonfile.Read(p.path, timelineFormat, &file); err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("cannot read how the clock has run, so all ages count from now", "error", err)
		file.Stretches = timeline{{}}
	}
	p.saved, p.dips = file.Stretches, file.Dips
}

func (p *pastTime) load() timeline {
	if t := p.current.Load(); t != nil {
		return *t
	}
	return nil
}

// observe notes the cluster's time when this node has been running for so long.
func (p *pastTime) observe(now time.Time, running time.Duration) {
	seen := stretch{running.Milliseconds(), now.Add(-running).UnixMilli()}
	if p.load().endsLike(seen) {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	t := p.load()
	if t.endsLike(seen) {
		return
	}
	p.final = p.final || t != nil
	if t == nil {
		t = p.saved
	}
	p.current.Store(new(t.extended(seen)))
	loops.Signal(p.changed)
}

// adopt takes a peer's timeline if that saw no jump during all of this node's absence, or has a past where this node has none.
func (p *pastTime) adopt(theirs timeline) {
	p.mu.Lock()
	defer p.mu.Unlock()
	own := p.load()
	if p.final || len(theirs) == 0 || !own.endsLike(theirs[len(theirs)-1]) {
		return
	}
	better := theirs[0].SinceMS < own[0].SinceMS-ClockTolerance.Milliseconds()
	if last := theirs[len(theirs)-1]; len(p.saved) > 0 {
		better = last.OffsetMS+last.SinceMS <= p.saved[len(p.saved)-1].OffsetMS+ClockTolerance.Milliseconds()
		p.final = better
	}
	if better {
		p.current.Store(&theirs)
	}
}

// hear takes in a peer's record when this node has been running for so long.
func (p *pastTime) hear(theirs pastRecord, running time.Duration) {
	p.addDips(theirs.Dips.countedFrom(-running), running)
	p.adopt(theirs.Stretches.countedFrom(-running))
}

// addDips also adds those of this node's timeline, which a peer's may replace. It returns all.
func (p *pastTime) addDips(more dips, running time.Duration) dips {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.dips = joinDips(p.dips, more, p.load().dipsUntil(running.Milliseconds()))
	return p.dips
}

func (p *pastTime) record(running time.Duration) pastRecord {
	return pastRecord{p.load().countedFrom(running), p.addDips(nil, running).countedFrom(running)}
}

func (p *pastTime) lowestSince(ms int64) int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return min(p.load().lowestSince(ms), p.dips.lowestSince(ms))
}

func (c *Cluster) pastNow() pastRecord { return c.past.record(clock.Since(c.started)) }

// askForPast returns the peers that have answered, but for those that do not know the time yet.
func (c *Cluster) askForPast(ctx context.Context, ids []peer.NodeID) (heard []peer.NodeID) {
	ctx, cancel := context.WithTimeout(ctx, clockTimeout)
	defer cancel()
	// Without an answer, things only last longer.
	answers, _ := rpc.Broadcast(ctx, ids, stub[struct{}, pastRecord](c, methodTimeline, checksummed), struct{}{})
	for id, theirs := range answers {
		if len(theirs.Stretches) > 0 {
			c.past.hear(theirs, clock.Since(c.started))
			heard = append(heard, id)
		}
	}
	return heard
}

// followClocks is told whose clocks have just been read. It asks those that a stop, a pause or a partition had hidden for their past.
func (c *Cluster) followClocks(ctx context.Context, read []peer.NodeID) {
	p, now := &c.past, clock.Now()
	if p.load() == nil {
		return
	}
	followed := func(id peer.NodeID) bool { return id == c.self || now.Sub(p.followed[id]) < clockLapse }
	heard := c.askForPast(ctx, slices.DeleteFunc(slices.Clone(read), followed))
	if len(heard) > 0 {
		loops.Signal(p.changed)
	}
	for _, id := range read {
		if followed(id) || slices.Contains(heard, id) {
			p.followed[id] = now
		}
	}
	if voters := c.clockVoters(c.View()); 2*placement.Count(voters, func(id peer.NodeID) bool { return id == c.self || p.followed[id].Equal(now) }) >= len(voters) {
		p.knownUntil.Store(int64(now.Sub(c.started) + clockLapse))
	}
}

func (c *Cluster) keepTimeline(ctx context.Context) {
	loops.Every(ctx, saveTimelineEvery, c.past.changed, func(ctx context.Context) {
		if c.past.load() == nil {
			return
		}
		c.askForPast(ctx, c.linked(c.clockVoters(c.View())))
		if err := jsonfile.Write(c.past.path, timelineFormat, c.pastNow()); err != nil {
			slog.Warn("cannot save how the clock has run", "error", err)
		}
	})
}
