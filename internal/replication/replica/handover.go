package replica

import (
	"cmp"
	"context"
	"slices"
	"time"
)

const (
	// handoverTimeout bounds how long a shard refuses proposals for a hand-over that does not complete.
	handoverTimeout = time.Second
	// handoverPause follows one that failed.
	handoverPause = 5 * time.Second
)

// handover is a transfer of leadership. It first lets the proposals in flight commit, so that none ends with an
// unknown outcome.
type handover struct {
	to       replicaID
	told     bool
	deadline time.Time
	retryAt  time.Time
}

// successor returns the voter on node if it is fit to take over, and otherwise zero.
func (g *raftGroup) successor(node NodeID) replicaID {
	for _, id := range g.members.voters {
		if id.node() == node && id != g.id && g.alive(id) && g.lead.follower(id).keepingUp {
			return id
		}
	}
	return 0
}

func (g *raftGroup) startHandover(to replicaID) {
	g.lead.handover = handover{to: to, deadline: g.h.now.Add(handoverTimeout + 4*g.h.writer.syncTime)}
	g.h.routingStale = true
	g.h.groupCommit.rush(g.h.now)
	g.continueHandover()
}

func (g *raftGroup) continueHandover() {
	if g.commit == g.last().index {
		g.tellSuccessor()
	}
}

func (g *raftGroup) tellSuccessor() {
	if ho := &g.lead.handover; ho.to != 0 && !ho.told {
		ho.told = true
		g.raft.TransferLeader(uint64(ho.to))
		g.touch()
	}
}

func (g *raftGroup) tickHandover() {
	if g.h.health.slowDisk { // what is in flight may need that very disk to commit
		g.tellSuccessor()
	}
	if ho := &g.lead.handover; ho.to != 0 && (g.h.now.Sub(ho.deadline) > g.ifStarved(starvedElection) || !g.alive(ho.to)) {
		g.raft.TransferLeader(uint64(g.id)) // naming itself cancels
		*ho = handover{retryAt: g.h.now.Add(handoverPause)}
		g.h.routingStale = true
	}
}

func (h *Host) eligibility() eligibility {
	switch {
	case h.cfg.TieBreaker:
		return breaksTies
	case h.draining || h.health.slow != "":
		return ineligible
	case h.unfit != "":
		return unfit
	}
	return eligible
}

func (h *Host) breaksTies(node NodeID) bool {
	if node == h.self {
		return h.cfg.TieBreaker
	}
	return h.remote(node).eligibility == breaksTies
}

// yieldsTo reports whether a peer would be a better leader. It never holds both ways, so no shard is passed to and fro.
func (h *Host) yieldsTo(r *remote) bool {
	// A node stays ineligible for a while after it was slow, and must not keep a shard on a disk that hangs now.
	return r.eligibility < h.eligibility() || r.eligibility != breaksTies && h.health.slowDisk && h.health.writeTime > peersFactor*r.writeTime
}

// hasBetterVoter reports whether this node yields to one of the shard's live voters.
func (g *raftGroup) hasBetterVoter() bool {
	return slices.ContainsFunc(g.liveVoters(), func(id replicaID) bool { return id != g.id && g.h.yieldsTo(g.h.remote(id.node())) })
}

// shedLeaders hands this node's shards to the best peers that it yields to, and among those to the ones that lead fewest.
// Balancing among healthy nodes is the caller's job.
func (h *Host) shedLeaders() {
	if h.eligibility() == eligible {
		return
	}
	given := map[*remote]int{}
	load := func(r *remote) int { return len(r.heartbeats) + given[r] }
	better := func(a, b *remote) bool {
		return cmp.Or(cmp.Compare(a.eligibility, b.eligibility), cmp.Compare(load(a), load(b))) < 0
	}
	for _, g := range slices.Backward(h.ordered) {
		// The pause after a failure is for proposals. A tie-breaker takes none, and a node that stops would leave the shard to an election.
		if g.lead == nil || g.lead.handover.to != 0 || h.now.Before(g.lead.handover.retryAt) && !h.cfg.TieBreaker && !h.stopping {
			continue
		}
		var best *remote
		for _, r := range h.peers {
			if h.yieldsTo(r) && (best == nil || better(r, best)) && g.successor(r.node) != 0 {
				best = r
			}
		}
		if best != nil {
			g.startHandover(g.successor(best.node))
			given[best]++
		}
	}
}

// SetDraining makes this node give away its leaderships and take none unless it must.
func (h *Host) SetDraining(draining bool) {
	_ = h.locked(func() { // a stopped host leads nothing
		h.draining = draining
		h.announce()
		h.shedLeaders()
	})
}

// HandOver drains this node and waits until it leads nothing that another node could.
func (h *Host) HandOver(ctx context.Context) error {
	h.SetDraining(true)
	defer func() { _ = h.locked(func() { h.stopping = false }) }() // a stopped host leads nothing
	return h.until(ctx, func() (bool, error) {
		h.stopping = true
		return !slices.ContainsFunc(h.ordered, (*raftGroup).owesHandover), nil
	})
}

// owesHandover reports whether the shard still needs this node, to hand over or to vote for its successor.
func (g *raftGroup) owesHandover() bool {
	if g.lead == nil {
		return g.leader == 0 && g.h.now.Sub(g.election.leaderless) < handoverTimeout+g.ifStarved(starvedElection)
	}
	return g.hasBetterVoter()
}

// until calls done under the lock, at every change and every tick, until it returns true or an error.
func (h *Host) until(ctx context.Context, done func() (bool, error)) error {
	for {
		changed := h.Changed()
		var ok bool
		if err := h.try(func() (err error) { ok, err = done(); return err }); ok || err != nil {
			return err
		}
		select {
		case <-changed:
		case <-time.After(tickInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// SetUnfit makes this node give its shards to sound nodes, for a fault that the host cannot see, and that Status then names.
// It still takes those of a node that is slow or stops. An empty reason ends it.
func (h *Host) SetUnfit(reason string) {
	_ = h.locked(func() { // a stopped host leads nothing
		if reason != h.unfit {
			h.unfit = reason
			h.announce()
		}
	})
}
