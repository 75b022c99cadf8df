package replica

import pb "go.etcd.io/raft/v3/raftpb"

// A shard's history forks when an old disk passes for a current one, as on a machine that is restored with its memory, or by an
// operator's override. A replica that was away may then have committed entries that the leader lacks. Raft takes that for
// impossible: such a follower acknowledges its commit, and the leader counts it as a match.
//
// Both histories hold acknowledged writes, so neither is thrown away. The replica that disagrees with the leader keeps its
// data, and stays out of Raft. After a restart it is found out again.

// stampAck adds the term of the entry that an acknowledgement names. Raft uses that field only in a rejection.
func (g *raftGroup) stampAck(m *pb.Message) {
	// In a later term, another leader may have replaced the entry since.
	if m.GetType() == pb.MsgAppResp && !m.GetReject() && m.GetTerm() == g.term {
		term, _ := g.termAt(m.GetIndex())
		m.LogTerm = &term
	}
}

// showsFork reports whether an acknowledgement names an entry that this leader does not have. Release 0.3.0 sends no term.
func (g *raftGroup) showsFork(ack *pb.Message) bool {
	term, known := g.termAt(ack.GetIndex())
	return ack.GetIndex() > g.last().index || known && ack.GetLogTerm() != 0 && ack.GetLogTerm() != term
}

// refuseFork stops counting on a follower, and tells it why.
func (g *raftGroup) refuseFork(id replicaID) {
	g.h.note(id.node(), note{kind: noteLost, shard: g.shard, replica: id})
	g.onLost(id)
}

// setAside takes the replica out of Raft, at the word of a leader whose history is another.
func (g *raftGroup) setAside(leader NodeID) {
	if g.forked {
		return
	}
	g.h.logger.Error("this replica holds committed writes that its leader lacks, because an old disk was trusted; it keeps them, and takes no more part in the shard",
		"shard", g.shard, "leader", leader, "commit", g.commit)
	g.forked = true
	g.restart()
}
