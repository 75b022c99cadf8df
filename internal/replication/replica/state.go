package replica

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// replicaID is Raft's name for one replica: its node, then random bits. A node that has lost or may have lost
// a replica's log never uses that id again.
type replicaID uint64

const replicaBits = 40

func (h *Host) newReplicaID() replicaID {
	return foundingID(h.self) + 1 + replicaID(h.rand.Uint64N(1<<replicaBits-2))
}

// tombstoneID stands for a replica that was removed. No configuration names it.
func tombstoneID(node NodeID) replicaID { return foundingID(node+1) - 1 }

// foundingID is the id that every founder computes for a founding replica.
func foundingID(node NodeID) replicaID { return replicaID(node) << replicaBits }

func (id replicaID) node() NodeID { return NodeID(id >> replicaBits) }

// entryID names a log entry, and orders logs by how up to date they are.
type entryID struct{ term, index uint64 }

func (e entryID) before(other entryID) bool {
	return e.term < other.term || e.term == other.term && e.index < other.index
}

func later(a, b entryID) entryID {
	if a.before(b) {
		return b
	}
	return a
}

// members is a shard's committed configuration. It changes by one replica at a time, or by a swap, and a value is never
// modified.
type members struct {
	index            uint64 // of the entry that made it
	voters, learners []replicaID
	swap             swap // of two of the voters, or zero
}

// hasQuorum reports whether the voters that count can decide for the shard.
func (m members) hasQuorum(counts func(replicaID) bool) bool {
	seats, votes := 0, 0
	for _, id := range m.voters {
		if id != m.swap.leaving {
			seats++
			votes += int(bit(counts(id) && (id != m.swap.joining || counts(m.swap.leaving))))
		}
	}
	return votes > seats/2
}

// quorumSize returns how many voters are a quorum, whichever they are.
func (m members) quorumSize() int { return (len(m.voters)+int(bit(m.swapping())))/2 + 1 }

// without returns the members that the removal of a voter leaves. During a swap, it must be one of the two.
func (m members) without(id replicaID) members {
	m.voters, m.swap = slices.DeleteFunc(slices.Clone(m.voters), func(other replicaID) bool { return other == id }), swap{}
	return m
}

func (m members) all() []replicaID { return slices.Concat(m.voters, m.learners) }

func (m members) isVoter(id replicaID) bool { return slices.Contains(m.voters, id) }

func (m members) has(id replicaID) bool { return m.isVoter(id) || slices.Contains(m.learners, id) }

func (m members) on(node NodeID) []replicaID {
	return slices.DeleteFunc(m.all(), func(id replicaID) bool { return id.node() != node })
}

func (m members) confState() *pb.ConfState {
	cs := &pb.ConfState{Voters: convert[uint64](m.without(m.swap.leaving).voters), Learners: convert[uint64](m.learners)}
	if m.swapping() {
		cs.VotersOutgoing = convert[uint64](m.without(m.swap.joining).voters)
	}
	return cs
}

func membersOf(index uint64, cs *pb.ConfState) members {
	m := members{index: index, voters: convert[replicaID](cs.GetVoters()), learners: convert[replicaID](cs.GetLearners())}
	if old := convert[replicaID](cs.GetVotersOutgoing()); len(old) > 0 {
		m.swap = swap{joining: firstMissing(m.voters, old), leaving: firstMissing(old, m.voters)}
		m.voters = append(m.voters, m.swap.leaving)
	}
	return m
}

// firstMissing returns the first of ids that others lack. There must be one.
func firstMissing(ids, others []replicaID) replicaID {
	return ids[slices.IndexFunc(ids, func(id replicaID) bool { return !slices.Contains(others, id) })]
}

func convert[To, From ~uint64](from []From) (to []To) {
	for _, v := range from {
		to = append(to, To(v))
	}
	return to
}

// append puts a swap behind the voters, after a zero, which is no replica's id.
func (m members) append(b []byte) []byte {
	b = appendUints(b, m.index)
	if m.swapping() {
		m.voters = slices.Concat(m.voters, []replicaID{0, m.swap.joining, m.swap.leaving})
	}
	for _, ids := range [][]replicaID{m.voters, m.learners} {
		b = appendUints(b, uint64(len(ids)))
		for _, id := range ids {
			b = appendUints(b, uint64(id))
		}
	}
	return b
}

func (d *decoder) members() members {
	ids := func() (ids []replicaID) {
		for range d.count() {
			ids = append(ids, d.replica())
		}
		return ids
	}
	m := members{index: d.Uvarint(), voters: ids(), learners: ids()}
	if n := len(m.voters) - 3; n >= 0 && m.voters[n] == 0 {
		m.voters, m.swap = m.voters[:n], swap{m.voters[n+1], m.voters[n+2]}
		if !m.isVoter(m.swap.joining) || !m.isVoter(m.swap.leaving) || m.swap.joining == m.swap.leaving {
			d.Fail()
		}
	}
	return m
}

// state is what the log keeps for one replica besides its entries.
type state struct {
	id replicaID
	// formerID is the id given up when the disk was found old, until the new one is admitted.
	formerID           replicaID
	term, vote, commit uint64
	// scanned is the last committed entry that was searched for a configuration change.
	scanned uint64
	// base is the entry before the first that is kept.
	base entryID
	// restoring is a snapshot that the state machine may have taken in.
	restoring entryID
	// members may be newer than the entries: it arrives ahead of them in a new replica and with a snapshot.
	members members
	// unverified is set from a start that could not prove its disk current until the log is known to be whole.
	unverified bool
	// oldDisk is set from when a peer remembers a later state of this node, which it has compared, until the replica has caught up.
	oldDisk bool
}

func (s *state) append(b []byte) []byte {
	b = appendUints(b, uint64(s.id), uint64(s.formerID), s.term, s.vote, s.commit, s.scanned,
		s.base.term, s.base.index, s.restoring.term, s.restoring.index, bit(s.unverified)|bit(s.oldDisk)<<1)
	return s.members.append(b)
}

func (d *decoder) state() state {
	s := state{
		id: d.replica(), formerID: d.replica(), term: d.Uvarint(), vote: d.Uvarint(), commit: d.Uvarint(), scanned: d.Uvarint(),
		base: d.entryID(), restoring: d.entryID(),
	}
	flags := d.atMost(3)
	s.unverified, s.oldDisk, s.members = flags&1 != 0, flags&2 != 0, d.members()
	return s
}
