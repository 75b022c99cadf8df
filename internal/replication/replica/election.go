package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	// campaignStagger separates the voters' turns, so that they seldom split the vote.
	campaignStagger    = 120 * time.Millisecond
	minElectionTimeout = 200 * time.Millisecond
	// deferredVoteLife covers the spread in when voters notice that a leader is gone.
	deferredVoteLife = time.Second
)

// election is a replica's part in finding a leader.
type election struct {
	campaignAt time.Time
	attempts   int
	stoodAt    time.Time
	backed     NodeID // the candidate whose pre-vote it last granted
	// deferred is a pre-vote request that came while the leader still seemed alive.
	deferred   *pb.Message
	deferredAt time.Time
	leaderless time.Time // since when
}

// electionTimeout is how long an election in progress is left alone. It needs two round trips and two fsyncs in a row, and grows with each
// failure in case some other node's disk is the slow one. The successor of a leader that has stepped down is given as long.
// A leader that is lost is not waited for, so this delays no failover.
func (g *raftGroup) electionTimeout() time.Duration {
	return minElectionTimeout<<min(g.election.attempts/2, 4) + 2*g.farthestVoter() + 4*min(g.h.writer.syncTime, time.Second) + g.ifStarved(starvedElection)
}

// stagger leaves time for one voter's request to reach the next.
func (g *raftGroup) stagger() time.Duration {
	return max(campaignStagger, g.farthestVoter(), g.ifStarved(starvedStep))
}

// candidates returns the live voters in the order in which they stand: the preferred first, and those that are short of CPU last.
// Otherwise it depends on the shard, which spreads a dead node's shards over the others.
func (g *raftGroup) candidates() []replicaID {
	voters := slices.DeleteFunc(g.liveVoters(), func(id replicaID) bool { return g.h.breaksTies(id.node()) })
	start := len(voters) - int(g.shard)%max(len(voters), 1)
	voters = slices.Concat(voters[start:], voters[:start])
	rank := map[NodeID]int{}
	if g.h.cfg.PreferredLeaders != nil {
		first, second := g.h.cfg.PreferredLeaders(g.shard)
		rank[first], rank[second] = -2, -1
	}
	for _, node := range g.h.deprioritized {
		rank[node] = 1
	}
	slices.SortStableFunc(voters, func(a, b replicaID) int { return rank[a.node()] - rank[b.node()] })
	return voters
}

// scheduleCampaign sets when this replica stands, should it have no leader by then.
func (g *raftGroup) scheduleCampaign(delay time.Duration) {
	voters := g.candidates()
	turn := slices.Index(voters, g.id)
	if turn < 0 || g.hasBetterVoter() {
		turn = len(voters)
	}
	delay += time.Duration(turn) * g.stagger()
	if g.election.attempts > 0 {
		delay += time.Duration(g.h.rand.Int64N(int64(g.stagger())))
	}
	g.election.campaignAt = g.h.now.Add(delay)
}

func (g *raftGroup) campaignIfDue() {
	if g.hasUsableLeader() || g.unverified || g.forked || g.replacing || !g.members.isVoter(g.id) {
		return
	}
	if !g.members.hasQuorum(g.alive) {
		g.election.attempts = 0
		g.scheduleCampaign(tickInterval / 2)
		return
	}
	if g.h.now.Before(g.election.campaignAt) {
		return
	}
	_ = g.raft.Campaign() // it cannot fail
	g.h.groupCommit.rush(g.h.now)
	g.touch()
	g.election.attempts++
	g.election.stoodAt = g.h.now
	g.scheduleCampaign(g.electionTimeout())
}

func (g *raftGroup) tickFollower() {
	g.log.evictThrough(g.applied.index)
	if g.hasUsableLeader() {
		g.election.campaignAt = time.Time{}
		return
	}
	if g.election.campaignAt.IsZero() {
		g.scheduleCampaign(0)
	}
	for _, r := range g.h.peers {
		if c, ok := r.heartbeat(g.shard); ok {
			g.receiveHeartbeat(c)
		}
	}
	g.advance()
	g.campaignIfDue()
}

// forgetLeader is called when the leader is cut off or its heartbeats no longer name the shard.
func (g *raftGroup) forgetLeader(delay time.Duration) {
	_ = g.raft.ForgetLeader() // it cannot fail
	g.advance()
	g.scheduleCampaign(delay)
	e := &g.election
	if m := e.deferred; m != nil && g.h.now.Sub(e.deferredAt) < deferredVoteLife+g.ifStarved(starvedElection) {
		e.deferred = nil
		g.receiveVoteRequest(m)
	}
	g.campaignIfDue()
}

func (g *raftGroup) receiveVoteRequest(m *pb.Message) {
	candidate := entryID{m.GetLogTerm(), m.GetIndex()}
	if g.unverified && candidate.before(g.verification.target) {
		return
	}
	if m.GetType() == pb.MsgPreVote {
		if g.hasUsableLeader() {
			g.election.deferred, g.election.deferredAt = m, g.h.now
			return
		}
		// So that no candidate's term is ever two above a majority's, which fencing relies on.
		g.raiseTerm(m.GetTerm() - 1)
		if g.outranks(m, candidate) {
			return
		}
		if !candidate.before(g.last()) && m.GetTerm() > g.term {
			g.election.backed = replicaID(m.GetFrom()).node()
			g.scheduleCampaign(g.electionTimeout())
		}
	}
	g.step(m)
	g.h.groupCommit.rush(g.h.now)
	// A candidate that is behind may need this vote, and cannot have it. Waiting for a turn would only add to the delay.
	if e := &g.election; m.GetType() == pb.MsgPreVote && candidate.before(g.last()) && g.leader == 0 && e.attempts == 0 && e.backed == 0 && !g.hasBetterVoter() {
		e.campaignAt = g.h.now
		g.campaignIfDue()
	}
}

// outranks breaks the tie with an equal rival that stood at the same moment, as two do that differ on who is alive.
// If each granted the other's pre-vote, they would split the vote. It holds only briefly, since this replica may be unable to win.
func (g *raftGroup) outranks(m *pb.Message, rival entryID) bool {
	return g.role == raft.StatePreCandidate && g.h.now.Sub(g.election.stoodAt) < g.stagger()+g.ifStarved(starvedElection) &&
		m.GetTerm() == g.term+1 && rival == g.last() && g.id < replicaID(m.GetFrom())
}

// raiseTerm makes the replica a follower in at least the given term.
func (g *raftGroup) raiseTerm(term uint64) {
	if term > g.term {
		g.step(higherTermMessage(term))
		g.advance()
	}
}

func (g *raftGroup) setRole(role raft.StateType, leader replicaID) {
	if role != raft.StateLeader {
		g.resign()
	} else if g.lead == nil {
		g.takeLead()
	}
	if leader != 0 {
		g.election = election{}
	} else if g.leader != 0 {
		g.election.leaderless = g.h.now
		g.scheduleCampaign(g.electionTimeout())
	}
	g.role, g.leader = role, leader
	g.h.groupCommit.rush(g.h.now)
	g.h.routingStale = true
	g.reads.wantSent = 0
	g.sendWant()
	g.showCommit(leader.node(), noteCommit, g.id)
}

// peerLost is called when messages can no longer pass to a node.
func (g *raftGroup) peerLost(node NodeID) {
	if g.lead != nil {
		for _, id := range g.members.on(node) {
			g.raft.ReportUnreachable(uint64(id))
			f := g.lead.follower(id)
			f.parked, f.keepingUp = nil, false
			g.endRun()
		}
		g.checkQuorum()
	} else if g.leader.node() == node {
		g.forgetLeader(0)
	} else if g.leader == 0 && g.role == raft.StateFollower && g.election.attempts == 0 && len(g.members.on(node)) > 0 {
		// Nodes are often lost together, and this one may have had the first turn. Another's election is left alone.
		if g.election.backed == 0 || g.election.backed == node {
			g.scheduleCampaign(0)
			g.campaignIfDue()
		}
	}
	g.widenRound()
}

// peerBack is called when a node may have missed messages and can take them now.
func (g *raftGroup) peerBack(node NodeID) {
	if g.lead != nil {
		for _, id := range g.members.on(node) {
			g.endRun()
			g.raft.ReportUnreachable(uint64(id)) // back to probing, so that even an idle shard gets a reply
			g.probe(id)
		}
	}
	if g.formerID != 0 {
		g.h.note(node, note{kind: noteLost, shard: g.shard, replica: g.formerID})
	}
	g.widenRound()
}

func (g *raftGroup) onLost(id replicaID) {
	if g.members.has(id) && !slices.Contains(g.lost, id) {
		g.lost = append(g.lost, id)
		g.h.routingStale = true
		if g.lead != nil {
			g.checkQuorum()
		}
	}
}
