package replica

import (
	"cmp"

	"go.etcd.io/raft/v3"

	"github.com/grouplog/grouplog/internal/base/clock"
)

// routing is an immutable copy of what callers ask for on every request, so that they need no lock.
type routing struct {
	shards   map[ShardID]shardRouting
	cutOff   bool // for shards that are not among them
	slowDisk bool
	missed   uint64 // entries that were committed before its replicas started, and that they had yet to apply
	changed  chan struct{}
}

type shardRouting struct {
	leader                 NodeID
	term                   uint64
	leading, holds, cutOff bool
}

func (h *Host) publishRouting() {
	h.routingStale = false
	cutOff := h.cutOff()
	shards := make(map[ShardID]shardRouting, len(h.ordered))
	for _, r := range h.peers {
		for _, c := range r.heartbeats {
			if c.term > shards[c.shard].term {
				shards[c.shard] = shardRouting{leader: r.node, term: c.term, cutOff: h.health.slowLinks}
			}
		}
	}
	var missed uint64
	for _, g := range h.ordered {
		if !g.caughtUp && g.mayAnswer() {
			missed += g.goal - min(g.applied.index, g.goal)
		}
		v := shards[g.shard]
		if g.term > v.term || g.term == v.term && g.leader != 0 {
			v.leader = g.leader.node()
		}
		v.leading = g.lead != nil && g.applied.term == g.term && g.lead.handover.to == 0 && !h.cfg.TieBreaker
		v.holds, v.cutOff = g.holds(), g.cutOff()
		shards[g.shard] = v
	}
	close(h.routing.Swap(&routing{shards, cutOff, h.health.slowDisk, missed, make(chan struct{})}).changed)
}

func (g *raftGroup) holds() bool {
	// Barriers would wait for the slow disk, so reads are better passed on, if there is anyone to take them.
	sparesDisk := g.h.health.slowDisk && g.leader != 0 && g.lead == nil
	return g.mayAnswer() && g.caughtUp && !sparesDisk && g.applied.index >= g.members.index
}

func (h *Host) shardRouting(shard ShardID) shardRouting {
	select {
	case <-h.Done():
		return shardRouting{}
	default:
		v := h.routing.Load()
		if s, ok := v.shards[shard]; ok {
			return s
		}
		return shardRouting{cutOff: v.cutOff}
	}
}

// SlowDisk reports whether this node finds its disk much slower than its peers'.
func (h *Host) SlowDisk() bool { return h.routing.Load().slowDisk }

// CatchingUp reports whether this node has yet to apply much of what it missed while it was down or cut off. That takes all of its cores.
func (h *Host) CatchingUp() bool {
	const manyEntries = 1000
	return h.routing.Load().missed > manyEntries
}

// Busy reports whether the node has so many callers that it gathers their work into group commits.
func (h *Host) Busy() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.groupCommit.busy(clock.Now())
}

// Leader returns the shard's leader as last heard, also for shards that this node does not hold.
func (h *Host) Leader(shard ShardID) (NodeID, bool) {
	leader := h.shardRouting(shard).leader
	return leader, leader != 0
}

// Leading reports whether this node leads the shard and has applied an entry of its term.
func (h *Host) Leading(shard ShardID) bool { return h.shardRouting(shard).leading }

// Holds reports whether this node has a caught-up replica that may answer, after a barrier.
func (h *Host) Holds(shard ShardID) bool { return h.shardRouting(shard).holds }

// CutOff reports whether this node cannot reach the shard, so that a request for it should go elsewhere at once.
func (h *Host) CutOff(shard ShardID) bool { return h.shardRouting(shard).cutOff }

// Changed returns a channel that is closed at the next change of any shard's Leader, Leading, Holds or
// members, and now and then without one. Take it before reading those, and watch Done beside it.
func (h *Host) Changed() <-chan struct{} { return h.routing.Load().changed }

// Status describes this node's replicas.
func (h *Host) Status() Status {
	s := Status{Node: h.self}
	_ = h.locked(func() { // a stopped host has none
		s.WaitingFor, s.AbsenceHelps, s.LogBytes = h.waitingFor(), h.absenceHelps(), h.wal.Size()
		s.Copies, s.Slow = h.copies(), cmp.Or(h.unfit, h.health.slow)
		s.Writing = h.diskWait(h.now)
		s.Elections, s.Handovers, s.Syncs, s.Snapshots = h.elections, h.handovers, h.writer.syncs, h.snapshots
		for _, g := range h.ordered {
			s.Shards = append(s.Shards, g.status())
		}
	})
	return s
}

func (g *raftGroup) status() ShardStatus {
	s := ShardStatus{
		Shard: g.shard, Leader: g.h.shardRouting(g.shard).leader, Holds: g.holds(), State: g.stateName(),
		Term: g.term, Last: g.last().index, Commit: g.commit, Applied: g.applied.index,
	}
	for _, id := range g.members.all() {
		m := Member{Node: id.node(), Voter: g.members.isVoter(id), Alive: g.alive(id)}
		if id == g.members.swap.joining {
			m.Replaces = g.members.swap.leaving.node()
		}
		if l := g.lead; l != nil && id != g.id {
			commit := l.recentCommits[0]
			m.Lag = commit - min(l.follower(id).match, commit)
		}
		s.Members = append(s.Members, m)
	}
	return s
}

func (g *raftGroup) stateName() string {
	switch {
	case g.forked:
		return StateForked
	case g.unverified:
		return StateWaiting
	case g.download != nil:
		return "restoring"
	case !g.members.isVoter(g.id):
		return "joining"
	case g.role == raft.StateLeader:
		return "leader"
	case g.role == raft.StateFollower:
		return "follower"
	}
	return "candidate"
}
