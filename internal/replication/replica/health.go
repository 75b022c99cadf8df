package replica

import (
	"slices"
	"time"
)

// A node is slow if its disk, or most of its links, are far behind its peers'. It then hands over its shards, and
// takes none until it has been well for slowMemory. Load slows all nodes alike, so by this rule it moves no leader.
const (
	// A write is overdue after overdueWrite, and after peersFactor times what most peers' writes take.
	overdueWrite = 100 * time.Millisecond
	peersFactor  = 3
	// Each tick with an overdue write adds two points, and any other takes one off. The disk is slow from slowPoints, which
	// one write reaches in 1.3 s, and writes of 250 ms in 3 s.
	slowPoints = 24
	// linkMemory spans the time that a stalled link needs to connect and stall again.
	linkMemory = 10 * time.Second
	slowMemory = 30 * time.Second
	// cutOffTicks without a majority in reach are more than a connection being replaced.
	cutOffTicks = 3
)

// health is a node's judgement of itself.
type health struct {
	points              int
	gathering           uint64 // the writer's batch at the last tick
	slowDisk, slowLinks bool
	quickLinks          bool // to at least half of the peers
	// slow says what was slow within slowMemory of slowAt, or is empty.
	slow   string
	slowAt time.Time
	// writeTime is what peers are told that this node's writes take. It changes only by a good step, so it is seldom sent.
	writeTime time.Duration
}

func (h *Host) tickHealth() {
	before, now := h.health, &h.health
	h.judgeDisk()
	h.judgeLinks()
	switch {
	case now.slowDisk:
		now.slow, now.slowAt = "its disk is much slower than its peers'", h.now
	case now.slowLinks:
		now.slow, now.slowAt = "its links to most peers are slow", h.now
	case h.now.Sub(now.slowAt) > slowMemory:
		now.slow = ""
	}
	if now.slow != before.slow && now.slow != "" {
		h.logger.Warn("this node hands over its shards: " + now.slow)
	}
	h.routingStale = h.routingStale || now.slowDisk != before.slowDisk || now.slowLinks != before.slowLinks
	if now.slow != before.slow || now.writeTime != before.writeTime {
		h.announce()
	}
}

// diskWait covers the store too, since a leader that waits for that proposes nothing, and so its log looks fast.
func (h *Host) diskWait(now time.Time) time.Duration {
	if h.cfg.StoreOverdue == nil {
		return h.writer.age(now)
	}
	return max(h.writer.age(now), h.cfg.StoreOverdue())
}

func (h *Host) judgeDisk() {
	s, age := &h.health, h.diskWait(h.now)
	took := max(h.writer.syncTime, age)
	if took < overdueWrite/peersFactor {
		took = 0
	}
	if took > s.writeTime*3/2 || took < s.writeTime/2 {
		s.writeTime = took
	}

	// A write's goroutine waits for a core after each system call, and that cannot be told from the disk's time.
	onDisk := age
	if h.starved {
		onDisk -= starvedStep
	}
	if onDisk > overdueWrite && h.outpacedByPeers(onDisk) {
		s.points = min(s.points+2, 2*slowPoints)
	} else {
		s.points = max(s.points-1, 0)
	}
	s.slowDisk = s.points >= slowPoints || s.slowDisk && s.points > 0
	// A suspect disk is kept writing, so that a quiet node is judged as soon as a busy one. One that has work of its own is spared that.
	if s.points > 0 && (age > overdueWrite || h.writer.gathering == s.gathering) {
		h.writer.need()
	}
	s.gathering = h.writer.gathering
}

// outpacedByPeers reports whether most peers in reach write several times sooner than this.
func (h *Host) outpacedByPeers(took time.Duration) bool {
	return h.mostPeers(func(r *remote) (counts, agrees bool) { return r.ready, took > peersFactor*r.writeTime })
}

func (h *Host) judgeLinks() {
	slow := h.mostPeers(func(r *remote) (counts, agrees bool) {
		r.slowLink = h.now.Sub(h.cfg.Transport.SlowAt(r.node)) < linkMemory
		return r.ready || r.slowLink, r.slowLink
	})
	h.health.quickLinks = !slow
	// If most peers are slow too, the whole network is saturated, and giving up leadership would not help.
	h.health.slowLinks = slow && !h.mostPeers(func(r *remote) (counts, agrees bool) {
		return r.ready && r.eligibility != breaksTies, r.eligibility == ineligible
	})
}

// hasUsableLeader is false also for a leader whose link is slow while this node's others are not. Such a leader cannot hand
// over, since the acknowledgements that it needs queue behind everything else. If a majority sees it so, they elect another.
func (g *raftGroup) hasUsableLeader() bool {
	return g.lead != nil || g.leader != 0 && (!g.h.health.quickLinks || !g.h.remote(g.leader.node()).slowLink)
}

func (h *Host) mostPeers(vote func(*remote) (counts, agrees bool)) bool {
	lead := 0
	for _, r := range h.peers {
		if counts, agrees := vote(r); counts && agrees {
			lead++
		} else if counts {
			lead--
		}
	}
	return lead > 0
}

func (h *Host) onWriteTime(from NodeID, b []byte) {
	d := openPayload(b)
	if took := time.Duration(d.atMost(1 << 60)); d.Err() == nil {
		_ = h.locked(func() { h.remote(from).writeTime = took }) // a stopped host judges nobody
	}
}

// tickReach ends the barriers of a replica that is cut off, so that their callers can go to another node.
func (g *raftGroup) tickReach() {
	was := g.ticksOutOfReach >= cutOffTicks
	g.ticksOutOfReach++
	if !g.outOfReach() {
		g.ticksOutOfReach = 0
	}
	if g.cutOff() {
		g.failReads(ErrCutOff)
	}
	g.h.routingStale = g.h.routingStale || was != g.cutOff()
}

func (g *raftGroup) outOfReach() bool {
	return !g.members.hasQuorum(func(id replicaID) bool { return g.alive(id) && (id == g.id || !g.h.health.slowLinks) })
}

func (g *raftGroup) cutOff() bool { return g.ticksOutOfReach >= cutOffTicks && g.outOfReach() }

// cutOff judges for the shards that this node does not hold, by those that it does.
func (h *Host) cutOff() bool {
	if len(h.ordered) == 0 {
		return h.health.slowLinks || !slices.ContainsFunc(h.peers, func(r *remote) bool { return r.ready })
	}
	lost := 0
	for _, g := range h.ordered {
		lost += int(bit(g.cutOff()))
	}
	return 2*lost > len(h.ordered)
}
