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

// groupCommit decides when gathered work is written and sent. A quiet node does both at once. A busy one waits gatherTime,
// and begins new work only on a beat (beat.go), so that one fsync and few frames serve many proposals and barriers.
type groupCommit struct {
	timer   *time.Timer // wakes the writer
	due     time.Time   // when it will, or zero
	last    time.Time   // when the latest batch began
	askedAt time.Time   // since when Host.asking has waited
	flush   bool        // send now, whatever the load
	hot     bool        // a hot shard's entry waits to be written

	window    time.Time // when the present load window began
	active    int       // shards that got entries in it
	barriers  int
	askers    []NodeID
	busyUntil time.Time
	rushUntil time.Time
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

// gathers reports whether work waits for company.
func (h *Host) gathers() bool {
	p := &h.groupCommit
	return h.cfg.Linger > 0 && p.busy(h.now) && !p.hot && h.writer.bytes < eagerBytes
}

// beginBatch is called as the writer wakes, and reports whether it is to write. Frames wait for its fsync, and then carry the
// acknowledgements too, unless the disk is slow. But a beat's first frames go ahead, so that one fsync serves every node's entries.
func (h *Host) beginBatch() (write bool) {
	p, w := &h.groupCommit, &h.writer
	opening := h.gathers() && h.phase(h.now) < 2*gatherTime && h.now.Sub(p.last) > h.phase(h.now)
	write = w.needed && !opening
	p.begin(h.now)
	p.flush = !write || w.syncTime > slowSync
	return write
}

func (p *groupCommit) begin(now time.Time) {
	p.last, p.due, p.hot = now, time.Time{}, false
	p.timer.Stop()
}

// wakeBy has the writer woken no later than a given time.
func (p *groupCommit) wakeBy(at, now time.Time) {
	if p.due.IsZero() || at.Before(p.due) {
		p.due = at
		p.timer.Reset(at.Sub(now))
	}
}

// schedule wakes or schedules the writer, and reports whether there are frames to send now.
func (h *Host) schedule() bool {
	p, w := &h.groupCommit, &h.writer
	flush := p.flush
	p.flush = false
	if !w.needed && len(h.asking) == 0 && !h.framesDue() {
		return false
	}
	if !h.gathers() {
		if w.needed {
			loops.Signal(w.wake)
		}
		h.startRounds()
		return h.framesDue()
	}
	flush = flush || w.age(h.now) > slowSync
	if w.needed || !flush && h.framesDue() {
		p.wakeBy(h.now.Add(gatherTime), h.now)
	}
	if len(h.asking) > 0 {
		// A round may join a beat until its first frames go.
		beat := h.nextBeat(p.askedAt.Add(-gatherTime))
		if flush && !h.now.Before(beat) {
			h.startRounds()
		} else {
			p.wakeBy(beat.Add(gatherTime), h.now)
		}
	}
	return flush && h.framesDue()
}
