package replica

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/grouplog/grouplog/internal/base/clock"
)

// overrunFactor times the retained bytes is how much further the log grows for a slow follower or state machine.
const overrunFactor = 3

// absences says for how long every member of every shard here has been in reach.
type absences struct{ checked, lastAbsence time.Time }

// retained returns how many of these bytes of log to keep. They are for a member that goes away, from when it goes. So a quarter
// is enough while nobody is away, or has been so lately as to be catching up.
func (a *absences) retained(bytes int64, now time.Time, anyAbsent func() bool) int64 {
	if now.Sub(a.checked) >= time.Second {
		if a.checked.IsZero() || anyAbsent() {
			a.lastAbsence = now
		}
		a.checked = now
	}
	if now.Sub(a.lastAbsence) > time.Minute {
		return bytes / 4
	}
	return bytes
}

func (h *Host) anyAbsent() bool {
	return slices.ContainsFunc(h.ordered, (*raftGroup).memberAway)
}

func (g *raftGroup) memberAway() bool {
	return len(g.members.learners) > 0 || len(g.liveVoters()) < len(g.members.voters)
}

// awayBytes is how much of a log of this size is kept for a member that is away. A storm fills RetainBytes in two minutes, and the
// member would then have to copy every shard whole.
func (h *Host) awayBytes(size int64) int64 {
	const shareOfRoom = 4
	away := h.cfg.AwayBytes
	if h.cfg.Disk != nil {
		free, kept := h.cfg.Disk.Space()
		away = min(away, (size+free-kept)/shareOfRoom)
	}
	return max(away, h.cfg.RetainBytes)
}

// startCompaction drops old segments once the log is larger than it needs to be by half of RetainBytes. Doing it seldom
// matters, because the state machines must flush first.
func (h *Host) startCompaction() {
	size, most := h.wal.Size(), h.cfg.RetainBytes
	retain, away := h.absences.retained(most, clock.Now(), h.anyAbsent), h.awayBytes(size)
	if retain == most {
		retain = away
	}
	if h.compacting || size < retain+most/2 {
		return
	}
	cut, worthIt := h.spareKept(h.wal.Cut(retain))
	overrun := size > away+overrunFactor*most
	if overrun || worthIt && !slices.ContainsFunc(h.ordered, func(g *raftGroup) bool { return g.followerNeeds(cut) }) {
		h.flushAndCompact(cut, overrun)
	}
}

// flushAndCompact makes the state machines durable, and then drops what it can of the segments before cut.
func (h *Host) flushAndCompact(cut uint64, overrun bool) {
	h.compacting = true
	h.flushMachines(func(flushed map[*raftGroup]entryID) { h.compact(cut, flushed, overrun) })
}

// followerNeeds reports whether a live follower is catching up from entries before the given segment.
func (g *raftGroup) followerNeeds(segment uint64) bool {
	if g.lead == nil {
		return false
	}
	kept := g.log.firstIn(segment)
	for id, f := range g.lead.followers {
		has := max(f.match, f.snapshot, f.parked.GetIndex())
		if has > 0 && has >= g.base.index && has+1 < kept && g.members.has(id) && g.alive(id) {
			return true
		}
	}
	return false
}

// compact forgets the flushed entries before the segment cut, and has the segments dropped that no shard needs.
func (h *Host) compact(cut uint64, flushed map[*raftGroup]entryID, overrun bool) {
	h.compacting = false
	needed, nodeAway := cut, h.nodeAway()
	for _, g := range h.ordered {
		through := min(flushed[g].index, g.scanned, g.log.firstIn(cut)-1)
		if through > g.base.index {
			term, _ := g.termAt(through)
			g.base = entryID{term, through}
			g.log.dropThrough(through)
			g.log.past, g.lineageUnsaved = g.log.past.bounded(nodeAway || g.memberAway(), g.awaited().indexes()...), true
			g.save()
		}
		if g.log.firstIn(cut) == g.log.first {
			continue
		}
		if g.base.index == g.commit {
			g.rewrite()
		} else {
			needed = min(needed, g.log.slots[0].at.Segment)
			g.overrun = overrun && g.applied.index < g.applicable
		}
	}
	h.writer.dropBefore = needed
	h.writer.need()
}

// rewrite appends a shard's uncommitted entries afresh, so that one without a quorum does not pin the log.
func (g *raftGroup) rewrite() {
	var entries []*pb.Entry
	for i, s := range g.log.slots {
		entries = append(entries, g.mustLoad(*s, g.log.first+uint64(i)))
	}
	g.appendEntries(entries)
}
