package replica

import "slices"

// handshake takes in a frame's header, and reports whether the rest of the frame may be used.
//
// Each side compares the other's memory of it with its own disk. A side's new boot is accepted only once it
// has checked exactly what is remembered, so a node with an old disk is found out before that memory is
// overwritten, and before any Raft message passes.
func (h *Host) handshake(r *remote, in header) bool {
	if !h.identity.covers(in.echo, h.writer.durable) {
		h.rejoin(r.node, in.echo)
	}
	if r.ready && in.position.boot != r.remembered.boot {
		h.lose(r)
	}
	updates := r.checked != in.echo
	r.checked = in.echo
	switch {
	case in.position.boot == r.remembered.boot:
		if in.position.batch > r.remembered.batch {
			r.remembered, r.unsaved = in.position, true
		}
	case in.checked == r.remembered:
		r.remembered, r.unsaved, updates = in.position, true, true
	default:
		updates = true
	}
	if r.ready {
		return in.echo.boot == h.identity.boot
	}
	r.due = r.due || updates
	if in.position.boot == r.remembered.boot && in.echo.boot == h.identity.boot {
		h.gain(r)
	}
	return r.ready
}

// gain starts the exchange of messages with a peer.
func (h *Host) gain(r *remote) {
	r.ready, r.readyAt, r.due = true, h.now, true
	h.routingStale = true
	h.preferNeighbours()
	for _, g := range h.ordered {
		g.lost = slices.DeleteFunc(g.lost, func(id replicaID) bool { return id.node() == r.node })
		g.peerBack(r.node)
	}
}

// lose ends it. Whatever was in flight may be lost.
func (h *Host) lose(r *remote) {
	if !r.ready {
		return
	}
	for _, g := range h.ordered {
		g.noteDeparture(r.node)
	}
	r.ready, r.heartbeats, r.messages, r.bytes, r.notes = false, nil, nil, 0, nil
	r.writeTime, r.toldWriteTime = 0, 0
	h.routingStale = true
	for _, g := range h.ordered {
		g.peerLost(r.node)
	}
}

// reboot gives this run a new boot, which peers must accept afresh.
func (h *Host) reboot() {
	h.identity.reboot(h.writer.durable, h.rand.Uint64())
	h.writer.booted = h.writer.need()
	for _, r := range h.peers {
		h.lose(r)
	}
	h.announce()
}

// rejoin gives every replica a new id, because a peer has seen this node further on than its disk is. The old
// ids never vote again. Entries and data are kept: they are those of a replica that is merely behind.
func (h *Host) rejoin(witness NodeID, seen logPosition) {
	if len(h.ordered) > 0 {
		h.logger.Warn("this disk is older than a peer remembers; every replica rejoins as a learner", "peer", witness)
	}
	for _, g := range h.ordered {
		g.oldDisk = true
		g.rejoin()
	}
	h.identity.forgiven = max(h.identity.forgiven, seen.boot.count, h.identity.boot.count)
	h.reboot()
}

func (g *raftGroup) rejoin() {
	if g.members.has(g.id) {
		g.formerID = g.id
	}
	g.id, g.unverified, g.verification, g.caughtUp, g.goal = g.h.newReplicaID(), false, verification{}, false, 0
	g.restart()
}
