package replica

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// parallelCatchUps is how many shards at a time a leader feeds to a node that is far behind. Raft bounds the bytes
// in flight for each shard; this bounds them for the node, and with them memory at both ends.
const parallelCatchUps = 3

// farBehind reports whether more than a message of committed entries follows index.
func (g *raftGroup) farBehind(index uint64) bool {
	var bytes int
	for i := max(index+1, g.log.first); i <= g.commit && bytes <= maxMessageBytes; i++ {
		bytes += int(g.log.slot(i).size)
	}
	return bytes > maxMessageBytes && index >= g.base.index
}

// receiveAck steps an acknowledgement, or parks it until its follower has a catch-up slot. Raft sends more only in answer to
// one. A follower that a commit waits for does not queue.
func (g *raftGroup) receiveAck(m *pb.Message) {
	from := replicaID(m.GetFrom())
	if g.lead == nil || m.GetReject() || m.GetTerm() != g.term || !g.members.has(from) {
		g.step(m)
		return
	}
	if g.ackShowsFork(m) {
		g.refuseFork(from)
		return
	}
	f, r := g.lead.follower(from), g.h.remote(from.node())
	behind, slot := g.farBehind(m.GetIndex()), slices.Index(r.catchingUp, catchUp{g, g.lead, from})
	f.parked = nil
	switch {
	case slot >= 0 && !behind:
		r.catchingUp = slices.Delete(r.catchingUp, slot, slot+1)
	case slot >= 0 || !behind || g.commit < g.last().index && !g.members.hasQuorum(func(id replicaID) bool { return id != from && g.keepsUp(id) }):
	case len(r.catchingUp) < parallelCatchUps:
		r.catchingUp = append(r.catchingUp, catchUp{g, g.lead, from})
	default:
		f.parked = m
		return
	}
	g.step(m)
}

// catchUp is a follower that has a catch-up slot.
type catchUp struct {
	g    *raftGroup
	lead *leadership
	id   replicaID
}

func (c catchUp) ended() bool {
	return c.g.lead != c.lead || !c.g.members.has(c.id) || !c.g.alive(c.id) || !c.g.farBehind(c.lead.follower(c.id).match)
}

// tickCatchUps frees the slots that no acknowledgement will, and offers them to the parked.
func (h *Host) tickCatchUps() {
	for _, r := range h.peers {
		r.catchingUp = slices.DeleteFunc(r.catchingUp, catchUp.ended)
	}
	for _, g := range h.ordered {
		if g.lead == nil {
			continue
		}
		for _, f := range g.lead.followers {
			if f.parked != nil {
				g.receiveAck(f.parked)
			}
		}
	}
}
