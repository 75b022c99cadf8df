package replica

import (
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/base/loops"
)

const (
	// A node is busy if, within one loadWindow, entries reached busyShards of its shards, or it took part in
	// busyBarriers barriers from busyAskers nodes. Counting shards and nodes keeps one caller, who waits for each
	// answer, from being slowed for no gain.
	loadWindow   = time.Second
	busyShards   = 8
	busyBarriers = 40
	busyAskers   = 3
	// eagerBytes of entries are worth a write and a frame of their own.
	eagerBytes = 256 << 10
	// A shard is hot if it gets hotBytes of entries in one loadWindow. Its entries do not linger: it has only
	// one under way at a time, so lingering would bound its writes.
	hotBytes = 2 << 20
	// slowSync is an fsync that frames do not wait for.
	slowSync = 10 * time.Millisecond
	// electionRush is how long nothing lingers after a step of an election or a hand-over. A new leader is six messages
	// away, and each would otherwise wait for its sender's batch while the shard takes no writes.
	electionRush = 100 * time.Millisecond
)

// groupCommit decides when gathered work is written and sent. A quiet node does both at once. A busy one does them once
// each Config.Linger, so that one fsync and one frame per peer serve many proposals and barriers.
type groupCommit struct {
	timer *time.Timer // wakes the writer when the linger ends
	armed bool
	last  time.Time // when the latest batch began
	flush bool      // send now, whatever the load
	hot   bool      // a hot shard's entry waits to be written

	window    time.Time // when the present load window began
	active    int       // shards that got entries in it
	barriers  int
	askers    []NodeID
	busyUntil time.Time
	rushUntil time.Time
	degraded  bool // most shards lack a voter
}

func (p *groupCommit) init() {
	p.timer = time.NewTimer(time.Hour)
	p.timer.Stop()
}

func (p *groupCommit) busy(now time.Time) bool {
	return now.Before(p.busyUntil) && !now.Before(p.rushUntil)
}

// rush notes that a shard is between leaders.
func (p *groupCommit) rush(now time.Time) { p.rushUntil = now.Add(electionRush) }

func (p *groupCommit) moveWindow(now time.Time) {
	if now.Sub(p.window) > loadWindow {
		p.window, p.active, p.barriers, p.askers = now, 0, 0, p.askers[:0]
	}
}

// countBarrier notes that a node, perhaps this one, has begun a barrier.
func (p *groupCommit) countBarrier(asker NodeID, now time.Time) {
	p.moveWindow(now)
	if len(p.askers) < busyAskers && !slices.Contains(p.askers, asker) {
		p.askers = append(p.askers, asker)
	}
	p.barriers++
	if p.barriers >= busyBarriers && len(p.askers) == busyAskers {
		p.busyUntil = now.Add(2 * loadWindow)
	}
}

// shardLoad is what the groupCommit knows of one shard.
type shardLoad struct {
	window   time.Time // the last load window in which it got entries
	bytes    int       // of those
	hotUntil time.Time
}

// countEntries notes that entries of this many bytes reached g.
func (p *groupCommit) countEntries(g *raftGroup, bytes int, now time.Time) {
	p.moveWindow(now)
	load := &g.load
	if !load.window.Equal(p.window) {
		load.window, load.bytes = p.window, 0
		p.active++
		if p.active == g.h.shardsForBusy() {
			p.busyUntil = now.Add(2 * loadWindow)
		}
	}
	load.bytes += bytes
	if load.bytes >= hotBytes {
		load.hotUntil = now.Add(2 * loadWindow)
	}
	p.hot = p.hot || now.Before(load.hotUntil)
}

// shardsForBusy is busyShards, or less in a cluster so large that each node holds only a few.
func (h *Host) shardsForBusy() int {
	if len(h.peers) < busyShards {
		return busyShards
	}
	return min(busyShards, len(h.ordered)/2+1)
}

// linger is shorter while a node is down. A commit then waits for the slowest of the followers that are left, and the
// uploads of that node's tablets take another hop.
func (h *Host) linger() time.Duration {
	if h.groupCommit.degraded {
		return h.cfg.Linger / 2
	}
	return h.cfg.Linger
}

func (h *Host) tickGroupCommit() {
	lacking := 0
	for _, g := range h.ordered {
		lacking += int(bit(slices.ContainsFunc(g.members.voters, func(id replicaID) bool { return !g.alive(id) })))
	}
	h.groupCommit.degraded = 2*lacking > len(h.ordered)
}

// begin is called as the writer wakes. Frames wait for its fsync, and then carry the acknowledgements too, unless
// there is nothing to write or the disk is slow.
func (p *groupCommit) begin(now time.Time, w *writer) {
	p.last, p.armed, p.hot = now, false, false
	p.flush = !w.needed || w.syncTime > slowSync
}

// schedule wakes or schedules the writer, and reports whether there are frames to send now.
func (h *Host) schedule() bool {
	p, w := &h.groupCommit, &h.writer
	flush := p.flush
	p.flush = false
	if !w.needed && len(h.asking) == 0 && !h.framesDue() {
		return false
	}
	writing := !w.since.IsZero()
	next := p.last.Add(h.linger())
	eager := !p.busy(h.now) || !h.now.Before(next) || w.bytes >= eagerBytes || p.hot
	switch {
	case eager && w.needed:
		loops.Signal(w.wake)
	case eager:
	case !p.armed && !writing && (w.needed || !flush):
		p.armed = true
		p.timer.Reset(next.Sub(h.now))
	}
	if !eager && !flush {
		return false
	}
	if eager && !w.needed {
		p.last = h.now // this send counts as a batch
	}
	h.startRounds()
	return h.framesDue()
}
