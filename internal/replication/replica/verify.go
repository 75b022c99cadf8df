package replica

import (
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// inquiryTimeout bounds one round of questions, which may need a peer's fsync.
	inquiryTimeout = 5 * time.Second
	// quietStart is how long after a start waiting for peers is too ordinary to log.
	quietStart = 2 * time.Second
	// orphanCheck is how long a replica goes without a leader, or unused, before it asks whether it was removed.
	orphanCheck = 2 * time.Second
	// unwantedAfter is how long a replica that no configuration names is kept.
	unwantedAfter = 30 * time.Second
	// fenceHeight is how far a fence lies above the witnesses' terms. A candidate's term can be one above theirs.
	fenceHeight = 2
)

// verification is the way back for a replica whose disk may be an old copy that no peer has noticed.
//
// The handshake alone cannot rule that out: an acknowledgement is seen only by the leader, which may be down.
// But every majority that this replica was part of shares a member with any majority that leaves it out, even after
// one change of members. So the logs of such witnesses give a recovery target, and the replica supports no candidate below it and
// answers nothing until it has reached it. A witness's own disk must be verified, unless every member has answered.
type verification struct {
	recovering bool
	target     entryID
	// fence is a term above any in which this replica can have voted or acknowledged. A silent member, or one that has been
	// removed, may hold such a promise still. So the witnesses must first move to this term, which voids it.
	fence      uint64
	fencing    bool // the next inquiry imposes it
	waitingFor []NodeID
	// absenceHelps is set if there would be enough witnesses, were unverified ones to count.
	absenceHelps bool
	// copies are the nodes whose unverified disks are known to be copies.
	copies  []NodeID
	askedAt time.Time
}

// awaitsWitnesses reports whether the replica must stay out of Raft altogether.
func (g *raftGroup) awaitsWitnesses() bool { return g.unverified && !g.verification.recovering }

func (g *raftGroup) checkVerified() {
	if g.unverified && g.verification.recovering && !g.last().before(g.verification.target) {
		g.unverified, g.verification = false, verification{}
		g.save()
		g.h.routingStale = true
	}
}

// TrustDisk is the operator's override for a node that waits for peers that will not return. If the disk is
// in fact an old copy, acknowledged writes may be lost. A replica that was set aside takes part again, until it next meets
// a leader of another history.
func (h *Host) TrustDisk() {
	_ = h.locked(func() { // a stopped host waits for nobody
		h.logger.Warn("trusting this disk on the operator's word")
		for _, g := range h.ordered {
			stranded := g.formerID != 0 && g.leader == 0
			if stranded {
				g.id = g.formerID
			}
			if stranded || g.unverified || g.forked {
				g.unverified, g.forked, g.verification = false, false, verification{}
				g.restart()
			}
		}
		h.reboot() // so that peers forget which replicas they took for lost
	})
}

// DeclareAbsent lets unverified replicas witness for each other while only the given nodes are silent. That is safe if at
// most one of a shard's disks is old, so it has no effect where two are known to be copies. It holds until this host stops.
func (h *Host) DeclareAbsent(nodes ...NodeID) {
	_ = h.locked(func() { // a stopped host waits for nobody
		h.logger.Warn("no longer waiting for nodes that the operator has declared absent", "nodes", nodes)
		h.absent = append(h.absent, nodes...)
	})
}

// report is a node's account of one shard. Its replica is zero if the node has none.
type report struct {
	replica replicaID
	term    uint64
	last    entryID
	members members
	// verified says that the disk is known to be current.
	verified bool
	copied   bool // Config.Copied
}

// question asks for a report, after the replica has moved to at least the term in fence.
type question struct {
	g     *raftGroup
	id    replicaID
	fence uint64
}

func (g *raftGroup) needsInquiry() bool {
	now := g.h.now
	switch {
	case g.dropping || g.forked:
		return false
	case g.awaitsWitnesses():
		return true
	case now.Sub(g.verification.askedAt) < orphanCheck || g.lead != nil:
		return false
	case g.leader == 0:
		return now.Sub(g.election.leaderless) > orphanCheck
	}
	// A leader's heartbeats reach every node, so having one does not show that this replica is still a member.
	c, _ := g.h.remote(g.leader.node()).heartbeat(g.shard)
	return (c.commit.index > g.commit || !g.members.has(g.id)) && now.Sub(g.addressed) > orphanCheck
}

// startInquiry asks peers about the replicas that are unverified or may have been removed.
func (h *Host) startInquiry() {
	if h.inquiring {
		return
	}
	var questions []question
	var nodes []NodeID
	for _, g := range h.ordered {
		if !g.needsInquiry() {
			continue
		}
		g.verification.askedAt = h.now
		q := question{g: g, id: g.id}
		if g.verification.fencing {
			q.fence = g.verification.fence
		}
		questions = append(questions, q)
		for _, r := range h.peers {
			_, leads := r.heartbeat(g.shard)
			if r.ready && (leads || len(g.members.on(r.node)) > 0) && !slices.Contains(nodes, r.node) {
				nodes = append(nodes, r.node)
			}
		}
	}
	if len(questions) > 0 {
		h.inquiring = true
		h.wg.Go(func() { h.inquire(nodes, questions) })
	}
}

func (h *Host) inquire(nodes []NodeID, questions []question) {
	req := newPayload()
	for _, q := range questions {
		req = appendUints(req, uint64(q.g.shard), q.fence)
	}
	ctx, cancel := context.WithTimeout(h.ctx, inquiryTimeout)
	defer cancel()
	replies := make([][]report, len(nodes))
	var calls sync.WaitGroup
	for i, node := range nodes {
		calls.Go(func() {
			if reply, err := h.cfg.Transport.Call(ctx, node, methodInquire, req); err == nil {
				replies[i] = decodeReports(reply, len(questions))
			}
		})
	}
	calls.Wait()
	_ = h.locked(func() {
		h.inquiring = false
		for i, q := range questions {
			reports := map[NodeID]report{}
			for j, node := range nodes {
				if replies[j] != nil {
					reports[node] = replies[j][i]
				}
			}
			if q.g.id == q.id && !q.g.forked {
				q.g.takeReports(reports)
			}
		}
		h.reportWaiting()
	})
}

func decodeReports(reply []byte, count int) []report {
	d := openPayload(reply)
	reports := make([]report, count)
	for i := range reports {
		reports[i] = report{replica: d.replica(), term: d.Uvarint(), last: d.entryID(), members: d.members()}
	}
	// The flags follow all the reports.
	for i := range reports {
		reports[i].verified = d.bool()
	}
	copied := d.bool()
	for i := range reports {
		reports[i].copied = copied
	}
	if d.Err() != nil {
		return nil
	}
	return reports
}

func (h *Host) serveInquiry(ctx context.Context, _ NodeID, req []byte) ([]byte, error) {
	d, reply := openPayload(req), newPayload()
	var synced <-chan struct{}
	err := h.try(func() error {
		var batch uint64
		var verified []uint64
		for d.More() {
			var r report
			shard, fence := d.shard(), d.Uvarint()
			if g := h.raftGroups[shard]; g != nil && !g.forked {
				g.fenceAt(fence)
				r, batch = report{replica: g.id, term: g.term, last: g.last(), members: g.members, verified: !g.unverified}, max(batch, g.batch)
			} else if t := h.tombstones[shard]; t != nil {
				r.replica, r.members = tombstoneID(h.self), t.members
			}
			verified = append(verified, bit(r.verified))
			reply = r.members.append(appendUints(reply, uint64(r.replica), r.term, r.last.term, r.last.index))
		}
		reply, synced = appendUints(reply, append(verified, bit(h.cfg.Copied))...), h.writer.synced(batch)
		return d.Err()
	})
	if err == nil {
		_, err = wait(ctx, h, synced)
	}
	return reply, err
}

// fenceAt moves the replica to at least the given term. If that deposes it, it stands again at once, so the shard hardly pauses.
func (g *raftGroup) fenceAt(term uint64) {
	deposed := g.lead != nil && term > g.term
	g.raiseTerm(term)
	if deposed {
		g.election.campaignAt = g.h.now
		g.campaignIfDue()
	}
}

// learnFence treats a follower's refusal as the fence that it has passed, which may be slower to reach the leader.
// An election or a hand-over raises the term by less, and standing again would only disturb it.
func (g *raftGroup) learnFence(followersTerm uint64) {
	if g.lead != nil && followersTerm >= g.term+fenceHeight {
		g.fenceAt(followersTerm)
	}
}

// takeReports acts on the peers' reports about this shard.
func (g *raftGroup) takeReports(reports map[NodeID]report) {
	newest := g.members
	for _, r := range reports {
		if r.replica != 0 && r.members.index > newest.index {
			newest = r.members
		}
	}
	if g.isOrphan(newest) {
		if g.checkOrphan(newest) {
			g.startDestroy(newest)
		}
		return
	}
	if newest.index > g.members.index && g.leader == 0 {
		g.adoptMembers(newest)
		return // the next round asks the right nodes
	}
	if g.unverified {
		g.countWitnesses(newest, reports)
	}
}

// isOrphan reports whether the replica has been removed, or was prepared and never added.
func (g *raftGroup) isOrphan(newest members) bool {
	if len(newest.on(g.h.self)) > 0 {
		return false
	}
	return len(g.members.on(g.h.self)) > 0 || g.leader != 0 && g.h.now.Sub(g.addressed) > unwantedAfter
}

func (g *raftGroup) countWitnesses(m members, reports map[NodeID]report) {
	d := &g.verification
	var target entryID
	term := g.term
	d.waitingFor, d.copies = nil, nil
	if g.h.cfg.Copied {
		d.copies = append(d.copies, g.h.self)
	}
	for _, id := range m.all() {
		r, answered := reports[id.node()]
		switch {
		case id.node() == g.h.self:
		case !answered:
			d.waitingFor = append(d.waitingFor, id.node())
		case r.replica == id:
			term = max(term, r.term)
			if r.copied && !r.verified {
				d.copies = append(d.copies, id.node())
			}
			// A learner can never lead, so an entry that it alone has must not set the target. No commit counts on
			// it before it knows itself a voter, since nothing is proposed while its promotion is pending.
			if m.isVoter(id) {
				target = later(target, r.last)
			}
		}
	}
	everyone, mayExcuse := len(d.waitingFor) == 0, len(d.copies) < 2
	excused := everyone || mayExcuse && !slices.ContainsFunc(d.waitingFor, func(node NodeID) bool { return !slices.Contains(g.h.absent, node) })
	reported := func(id replicaID) bool { return id.node() != g.h.self && reports[id.node()].replica == id }
	witnesses := func(id replicaID) bool { return reported(id) && (reports[id.node()].verified || excused) }
	d.absenceHelps = mayExcuse && !m.hasQuorum(witnesses) && m.hasQuorum(reported)
	if !everyone && !m.hasQuorum(witnesses) {
		d.fencing = false
		return
	}
	if d.fence == 0 {
		d.fence = term + fenceHeight
	}
	d.fencing = true
	if !slices.ContainsFunc(m.voters, func(id replicaID) bool { return witnesses(id) && reports[id.node()].term < d.fence }) {
		g.startRecovery(term, target)
	}
}

// startRecovery lets the replica take part in Raft. A later call replaces the target, in case the only node that had
// that entry has died.
func (g *raftGroup) startRecovery(term uint64, target entryID) {
	d := &g.verification
	first := !d.recovering
	d.recovering, d.target, d.fencing, d.waitingFor = true, target, false, nil
	if first {
		// It may have voted in this term already, for anyone.
		g.term, g.vote = term, uint64(g.id)
		g.restart()
		for _, r := range g.h.peers {
			if _, leads := r.heartbeat(g.shard); leads {
				g.h.note(r.node, note{kind: noteWake, shard: g.shard})
			}
		}
	}
	g.checkVerified()
}

// waitingFor returns the nodes whose reports some replica here lacks.
func (h *Host) waitingFor() (nodes []NodeID) {
	for _, g := range h.ordered {
		if g.awaitsWitnesses() {
			nodes = append(nodes, g.verification.waitingFor...)
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

func (h *Host) absenceHelps() bool {
	return slices.ContainsFunc(h.ordered, func(g *raftGroup) bool { return g.awaitsWitnesses() && g.verification.absenceHelps })
}

// copies returns the copied disks that keep some replica here waiting, whoever is declared absent.
func (h *Host) copies() []NodeID {
	for _, g := range h.ordered {
		if g.awaitsWitnesses() && len(g.verification.copies) >= 2 {
			return slices.Sorted(slices.Values(g.verification.copies))
		}
	}
	return nil
}

func (h *Host) reportWaiting() {
	if nodes := h.waitingFor(); h.now.Sub(h.started) > quietStart && !slices.Equal(nodes, h.reportedWaiting) {
		h.reportedWaiting = nodes
		if len(nodes) > 0 {
			h.logger.Warn("this node cannot prove that its disk is current, and waits for its peers to confirm it", "waiting_for", nodes)
		}
	}
}
