package replica

import (
	"context"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// A follower that makes no progress is probed again after minStuck, then ever more rarely up to maxStuck.
	minStuck = 500 * time.Millisecond
	maxStuck = 4 * time.Second
)

// leadership is what a replica keeps for one term as leader.
type leadership struct {
	followers map[replicaID]*follower
	// wants holds, for each node that waits, the index up to which it is told of commits at once.
	wants map[NodeID]uint64
	// announced is the commit that peers have been, or will lazily be, told of.
	announced uint64
	// recentCommits holds the commit at each of the last ticks, oldest first. A follower that has the oldest is
	// keeping up.
	recentCommits [3 * updateDelay / tickInterval]uint64
	// start is the term's first entry, and pendingChange the last that may change the members.
	start, pendingChange uint64
	handover             handover
	admitting            bool // a replacement replica is being prepared
	// inRun is set once a run has begun, until a member goes or comes.
	inRun bool
	// quorumLostAt is since when too few voters have been in reach, or zero.
	quorumLostAt time.Time
}

// follower is the leader's view of another member.
type follower struct {
	match     uint64
	keepingUp bool
	probed    bool // the next append goes out even if it is empty
	probeAt   time.Time
	backoff   time.Duration
	parked    *pb.Message // its last acknowledgement, while it waits for a catch-up slot
	// snapshot is the index of the last snapshot sent, from which it will need the log.
	snapshot uint64
}

func (l *leadership) follower(id replicaID) *follower {
	f := l.followers[id]
	if f == nil {
		f = &follower{}
		l.followers[id] = f
	}
	return f
}

type proposal struct {
	entry entryID
	done  chan<- outcome
}

type outcome struct {
	accepted bool
	err      error
}

// Propose replicates data and returns what the local state machine's Apply returned. It does not keep data.
// An error that does not match ErrUnknownOutcome means that the entry will never be applied.
func (h *Host) Propose(ctx context.Context, shard ShardID, data []byte) (accepted bool, err error) {
	if len(data) == 0 || len(data) > MaxEntry {
		return false, ErrEntrySize
	}
	if err := ctx.Err(); err != nil {
		return false, err
	}
	done := make(chan outcome, 1)
	var proposed bool
	err = h.until(ctx, func() (bool, error) {
		g := h.raftGroups[shard]
		if g == nil || g.lead == nil || g.lead.handover.to != 0 || h.cfg.TieBreaker {
			return false, ErrNotLeader
		}
		if !g.mayChange() {
			return false, nil // so that whoever stores an entry also knows the members that commit it
		}
		if !g.lead.quorumLostAt.IsZero() {
			return false, nil // its outcome might never be known
		}
		if !h.hasRoom(int64(len(data)), false) {
			return false, ErrNoRoom
		}
		proposed = g.propose(data) == nil
		if !proposed {
			return false, ErrNotLeader
		}
		g.proposals = append(g.proposals, proposal{entryID{g.term, g.log.next()}, done})
		g.touch()
		return true, nil
	})
	if !proposed {
		return false, err
	}
	result, err := wait(ctx, h, done)
	if err != nil {
		return false, fmt.Errorf("%w: %w", ErrUnknownOutcome, err)
	}
	return result.accepted, result.err
}

// abandonProposals gives up on the proposals after index.
func (g *raftGroup) abandonProposals(index uint64) {
	g.proposals = slices.DeleteFunc(g.proposals, func(p proposal) bool {
		if p.entry.index > index {
			p.done <- outcome{err: ErrUnknownOutcome}
		}
		return p.entry.index > index
	})
}

func (g *raftGroup) takeLead() {
	start := g.last().index
	g.lead = &leadership{followers: map[replicaID]*follower{}, wants: map[NodeID]uint64{}, start: start, pendingChange: start}
	if !g.caughtUp {
		g.goal = start
	}
	if g.term == g.handedTerm {
		g.h.handovers++
	} else {
		g.h.elections++
	}
	g.h.announce()
	g.h.logger.Debug("leading", "shard", g.shard, "term", g.term)
}

func (g *raftGroup) resign() {
	if g.lead == nil {
		return
	}
	g.lead = nil
	g.abandonProposals(g.commit)
	g.h.announce()
	g.h.routingStale = true
}

// keepsUp reports whether a member is shown to work. The leader is.
func (g *raftGroup) keepsUp(id replicaID) bool {
	return id == g.id || g.alive(id) && g.lead.follower(id).keepingUp
}

// checkQuorum steps down if too few voters can be reached, which frees the others to elect a new leader. It first outwaits a connection
// that is being replaced, since with a site gone each of the others is needed.
func (g *raftGroup) checkQuorum() {
	l := g.lead
	if g.members.hasQuorum(g.alive) {
		l.quorumLostAt = time.Time{}
		return
	}
	if l.quorumLostAt.IsZero() {
		l.quorumLostAt = g.h.now
	}
	if g.h.now.Sub(l.quorumLostAt) < cutOffTicks*tickInterval+g.ifStarved(starvedElection) {
		return
	}
	// The first check marks every follower inactive, and the second acts on that.
	for range 2 {
		g.step(checkQuorumMessage())
	}
	g.advance()
}

// worthSending filters out the empty appends with which Raft announces each commit, and their replies with
// them. Heartbeats do that job.
func (g *raftGroup) worthSending(m *pb.Message) bool {
	if m.GetType() == pb.MsgSnap {
		meta := m.GetSnapshot().GetMetadata()
		m.Index, m.LogTerm = meta.Index, meta.Term
	}
	if m.GetType() != pb.MsgApp || g.lead == nil {
		return true
	}
	f := g.lead.follower(replicaID(m.GetTo()))
	probed := f.probed
	f.probed = false
	return probed || len(m.GetEntries()) > 0
}

// probe makes Raft send a follower whatever it may lack, as a reply to a heartbeat would.
func (g *raftGroup) probe(id replicaID) {
	if id == g.id {
		return
	}
	g.advance()
	if g.lead == nil {
		return
	}
	g.lead.follower(id).probed = true
	g.raft.ReportSnapshot(uint64(id), raft.SnapshotFailure) // so that an offer is repeated
	g.step(heartbeatReplyMessage(id, g.term))
}

// advanceLeader follows up on a commit.
func (g *raftGroup) advanceLeader() {
	l := g.lead
	if g.commit == l.announced {
		return
	}
	if l.announced < l.start {
		g.h.announce()
	}
	l.announced = g.commit
	g.h.updates++
	for node, index := range l.wants {
		if r := g.h.readyRemote(node); r != nil {
			r.due = true
		}
		if index <= g.commit {
			delete(l.wants, node)
		}
	}
	g.continueHandover()
}

func (g *raftGroup) onWant(r *remote, index uint64) {
	if g.lead == nil {
		return
	}
	if index > g.commit {
		g.lead.wants[r.node] = max(g.lead.wants[r.node], index)
	}
	r.due = true
}

func (g *raftGroup) tickLeader() {
	l, now, last := g.lead, g.h.now, g.last().index
	needed := g.applied.index
	var stuck []replicaID
	g.raft.WithProgress(func(raw uint64, _ raft.ProgressType, pr tracker.Progress) {
		id := replicaID(raw)
		if id == g.id {
			return
		}
		f := l.follower(id)
		alive, replicating := g.alive(id), pr.State == tracker.StateReplicate
		f.keepingUp = alive && replicating && pr.Match >= max(l.recentCommits[0], l.start)
		if alive && replicating {
			needed = min(needed, pr.Next-1)
		}
		if !alive || f.parked != nil || pr.Match != f.match || replicating && pr.Match == last {
			f.match, f.backoff, f.probeAt = pr.Match, minStuck, now.Add(minStuck)
		} else if now.After(f.probeAt) {
			f.backoff = min(max(2*f.backoff, minStuck), maxStuck)
			f.probeAt = now.Add(f.backoff)
			stuck = append(stuck, id)
		}
	})
	copy(l.recentCommits[:], l.recentCommits[1:])
	l.recentCommits[len(l.recentCommits)-1] = g.commit
	g.log.evictThrough(needed)
	g.tickHandover()
	g.reconcileMembers()
	for _, id := range stuck {
		g.probe(id)
	}
	if g.lead != nil {
		g.checkQuorum()
	}
}
