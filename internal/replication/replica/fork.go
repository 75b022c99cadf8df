package replica

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/grouplog/grouplog/internal/replication/replica/wal"
)

// A shard's history forks when an old disk passes for a current one, as on a machine that is restored with its memory, or by an
// operator's override. A replica that was away may then have committed entries that the leader lacks, even under the same terms
// and indexes, since the old disk can win a term twice. Raft takes that for impossible, and counts such a follower as a match.
// So appends and acknowledgements carry a fingerprint of the log's content.
//
// Both histories hold acknowledged writes, so neither is thrown away. The replica that disagrees with the leader keeps its
// data, and stays out of Raft. After a restart it is found out again.

// stamp describes the entry that an append follows, or that an acknowledgement names, in fields that Raft uses only in a rejection.
func (g *raftGroup) stamp(m *pb.Message) {
	// In a later term, another leader may have replaced the entry since.
	ack := m.GetType() == pb.MsgAppResp && !m.GetReject() && m.GetTerm() == g.term
	if ack {
		term, _ := g.termAt(m.GetIndex())
		m.LogTerm = &term
	}
	if (ack || m.GetType() == pb.MsgApp) && g.contains(entryID{m.GetLogTerm(), m.GetIndex()}) {
		m.RejectHint = new(uint64(g.log.fingerprint(m.GetIndex())))
	}
}

// contradicts reports whether a message is stamped with an entry that this log has too, but with other content up to there.
func (g *raftGroup) contradicts(m *pb.Message) bool {
	if m.GetRejectHint() == 0 || !g.contains(entryID{m.GetLogTerm(), m.GetIndex()}) {
		return false
	}
	own := g.log.fingerprint(m.GetIndex())
	return own != 0 && uint64(own) != m.GetRejectHint()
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
	return m.GetTerm() >= g.term && (g.contradicts(m) || slices.ContainsFunc(m.GetEntries(), differs))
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

// Forks lists the replicas that have been set aside since this host started: its own, and those that it led.
func (h *Host) Forks() []Fork {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Clone(h.forks)
}
