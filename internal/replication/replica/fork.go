package replica

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/grouplog/grouplog/internal/replication/replica/wal"
)

// A shard's history forks when an old disk passes for a current one, as on a machine that is restored with its memory, or by an
// operator's override. A replica that was away may then have committed entries that the leader lacks, even under the same terms
// and indexes, since the old disk can win a term twice. Raft takes that for impossible, and counts such a follower as a match.
// So appends and acknowledgements carry a fingerprint of the log's content. Entries that have left the log are compared by
// their lineage, when a replica meets a leader, is sent a snapshot, or finds that it was removed.
//
// Both histories hold acknowledged writes, so neither is thrown away. The replica that disagrees with the leader keeps its
// data, and stays out of Raft. After a restart it is found out again.
//
// A lineage is bounded. If it no longer has a returning replica's commit, nothing can tell, and most likely the replica is only behind.
// So that is rebuilt, but counts as a fork for those who have read the shard.

// stamp describes the entry that an append follows, or that an acknowledgement names, in fields that Raft uses only in a rejection.
func (g *raftGroup) stamp(m *pb.Message) {
	// In a later term, another leader may have replaced the entry since.
	ack := m.GetType() == pb.MsgAppResp && !m.GetReject() && m.GetTerm() == g.term
	if ack {
		term, _ := g.termAt(m.GetIndex())
		m.LogTerm = &term
	}
	if (ack || m.GetType() == pb.MsgApp) && g.contains(entryID{m.GetLogTerm(), m.GetIndex()}) {
		m.RejectHint = new(g.log.fingerprint(m.GetIndex()).pack())
	}
}

// contradicts reports whether a message is stamped with an entry that this log has too, but with other content up to there.
func (g *raftGroup) contradicts(m *pb.Message) bool {
	return g.contains(entryID{m.GetLogTerm(), m.GetIndex()}) && g.log.fingerprint(m.GetIndex()).contradicts(unpackFingerprint(m.GetRejectHint()))
}

// ackShowsFork reports whether an acknowledgement names an entry that this leader does not have.
func (g *raftGroup) ackShowsFork(ack *pb.Message) bool {
	term, known := g.termAt(ack.GetIndex())
	return ack.GetIndex() > g.last().index || known && ack.GetLogTerm() != 0 && ack.GetLogTerm() != term || g.contradicts(ack)
}

// appendShowsFork reports whether an append follows or holds an entry that Raft would wrongly take for one of this log's.
func (g *raftGroup) appendShowsFork(m *pb.Message) bool {
	differs := func(e *pb.Entry) bool {
		if e.GetIndex() < g.log.first || !g.contains(entryID{e.GetTerm(), e.GetIndex()}) {
			return false
		}
		own := g.log.slot(e.GetIndex())
		return own.at.Segment != unwritten && own.sum != wal.Checksum(e.GetData())
	}
	return m.GetTerm() >= g.term && (g.contradicts(m) || slices.ContainsFunc(m.GetEntries(), differs)) ||
		g.knownCommitted() > g.commit && g.replacesPreapplied(m)
}

// knownCommitted includes the entries that the state machine held at the start, once the log is known to have lost none.
func (g *raftGroup) knownCommitted() uint64 {
	if g.unverified || !g.members.isVoter(g.id) {
		return g.commit
	}
	return max(g.commit, g.preapplied)
}

// snapshotShowsFork reports whether a snapshot with this lineage lacks an entry of this log that Raft would have kept.
func (g *raftGroup) snapshotShowsFork(past lineage) bool {
	index := g.knownCommitted()
	if past.follows(g.last()) {
		index = g.last().index
	}
	return past.fingerprint(index).contradicts(g.log.fingerprint(index))
}

// replacesPreapplied reports whether an append overwrites an entry that the state machine may hold. Either the history has forked,
// or the log has lost the batch in which it was overwritten before.
func (g *raftGroup) replacesPreapplied(m *pb.Message) bool {
	return g.preapplied > g.commit && m.GetTerm() >= g.term && slices.ContainsFunc(m.GetEntries(), func(e *pb.Entry) bool {
		term, known := g.termAt(e.GetIndex())
		return known && term != e.GetTerm() && e.GetIndex() > g.commit && e.GetIndex() <= g.preapplied
	}) && g.contains(entryID{m.GetLogTerm(), m.GetIndex()}) && m.GetIndex() >= g.commit
}

// showCommit has a node compare this replica's committed history with its own.
func (g *raftGroup) showCommit(to NodeID, kind noteKind, as replicaID) {
	// A run also shows that no peer is of the last release, which would refuse the note.
	index := g.knownCommitted()
	if f := g.log.fingerprint(index); f.run != 0 {
		g.h.note(to, note{kind: kind, shard: g.shard, replica: as, number: f.pack(), last: entryID{g.term, index}})
	}
}

func (g *raftGroup) checkCommit(from NodeID, n note) {
	// Only the leader of the sender's term is sure to have all that the sender knows to be committed.
	index, complete := n.last.index, g.lead != nil && g.term == n.last.term
	if g.forked || index > g.commit && !complete {
		return
	}
	switch own := g.log.fingerprint(index); {
	case n.kind == noteUnseenCommit && own.unknown():
		g.suspectFork(from, index)
	case index <= g.last().index && !own.contradicts(unpackFingerprint(n.number)):
	case n.replica == 0:
		g.h.recordFork(Fork{g.shard, from, index})
	case complete && n.replica.node() == from:
		g.refuseFork(n.replica)
	}
}

// checkOrphan looks for a fork before a replica is deleted that was removed in its absence, and so gets no appends.
// It returns false while none of the present voters is in reach to be compared with.
func (g *raftGroup) checkOrphan(newest members) bool {
	for _, id := range newest.voters {
		g.h.cfg.Transport.Connect(id.node())
	}
	if !slices.ContainsFunc(newest.voters, g.alive) {
		return false
	}
	if g.members.index < newest.index && newest.index <= g.scanned {
		g.h.recordFork(Fork{g.shard, g.h.self, g.commit}) // it has committed something else where the others changed the members
	}
	g.showLastCommit()
	return true
}

// showLastCommit has every peer compare this replica's history, before its data is discarded.
func (g *raftGroup) showLastCommit() {
	kind := noteUnseenCommit
	if g.oldDisk {
		kind = noteCommit
	}
	for _, r := range g.h.peers {
		g.showCommit(r.node, kind, 0)
	}
}

// checkForgotten suspects a fork if this replica is about to be replaced by a snapshot whose lineage has forgotten its commit.
func (g *raftGroup) checkForgotten(snapshot entryID, past lineage) {
	index := min(g.knownCommitted(), snapshot.index)
	if !g.oldDisk && g.log.fingerprint(index).run != 0 && past.fingerprint(index).unknown() {
		g.suspectFork(g.h.self, index)
		g.showLastCommit() // in case this node stops before it has told the cluster
	}
}

func (g *raftGroup) suspectFork(node NodeID, commit uint64) {
	g.h.logger.Warn("a node has been away for too long to compare its history with the shard's, so readers are told that the shard may have forked",
		"shard", g.shard, "peer", node, "commit", commit)
	g.h.recordFork(Fork{g.shard, node, commit})
}

// refuseFork stops counting on a follower, and tells it why.
func (g *raftGroup) refuseFork(id replicaID) {
	g.h.note(id.node(), note{kind: noteLost, shard: g.shard, replica: id})
	g.onLost(id)
}

// setAside takes the replica out of Raft, because its leader's history is another.
func (g *raftGroup) setAside(leader NodeID) {
	if !g.forked {
		g.h.logger.Error("this replica holds writes that its leader lacks, because an old disk was trusted; it keeps them, and takes no more part in the shard",
			"shard", g.shard, "leader", leader, "commit", g.commit)
		g.forked = true
		g.h.recordFork(Fork{g.shard, g.h.self, g.last().index})
		g.restart()
	}
	// The leader keeps a record too, since this node may be emptied before the cluster has a quorum to hear of it.
	g.h.note(leader, note{kind: noteLost, shard: g.shard, replica: g.id, last: g.last()})
}

func (h *Host) recordFork(f Fork) {
	if !slices.Contains(h.forks, f) {
		h.forks = append(h.forks, f)
	}
}

// Forks lists the forks that this host has found or suspected since it started.
func (h *Host) Forks() []Fork {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Clone(h.forks)
}
