package replica

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"
)

const (
	// widenAfter is how long a round waits for the chosen peers, beyond their round trips, before it asks all.
	widenAfter = 50 * time.Millisecond
	// maxAwaited bounds the rounds that wait for entries, which pile up while a shard has no leader.
	maxAwaited = 64
	// ringLife is how long a peer that was slow is asked last.
	ringLife = 10 * time.Second
)

// A barrier is a quorum read. An entry that was committed before it began is in the log of a majority, so the
// most up-to-date log among any majority, asked afterwards, contains it. The barrier ends when that log's last
// entry, or any entry of a later term, is applied here. If the members change on the way it starts again.
// DESIGN.md has the full argument.

// read is the barrier that all callers share who arrive before its round starts.
type read struct {
	done chan struct{}
	err  error
	// joined are earlier reads that had to start again.
	joined []*read

	round           uint64
	askedAt         time.Time
	asked, answered []NodeID
	target          entryID
}

func newRead() *read { return &read{done: make(chan struct{})} }

func (r *read) finish(err error) {
	r.err = err
	close(r.done)
	for _, earlier := range r.joined {
		earlier.finish(err)
	}
}

// reads holds a replica's barriers by stage.
type reads struct {
	next    *read   // not yet begun
	asking  *read   // waits for answers
	awaited []*read // wait for their targets
	// nextSince is when next got its first caller.
	nextSince time.Time
	// indexed are WaitApplied's, which do not depend on the members.
	indexed map[uint64]*read
	// want is the highest index that any of them waits for, and wantSent what the leader was told.
	want, wantSent uint64
}

// PendingBarrier is a barrier whose shards can be awaited one by one.
type PendingBarrier struct {
	h      *Host
	shards []ShardID
	reads  []*read // nil for a shard that is not held
}

// Barrier returns once the local state machines hold every entry that was committed before the call. It fails
// at once with ErrNotHeld for a shard that this node may not answer for, and with ErrCutOff if no majority is in reach.
// It waits through an election.
func (h *Host) Barrier(ctx context.Context, shards ...ShardID) error {
	b := h.BeginBarrier(shards...)
	for _, r := range b.reads {
		if err := h.await(ctx, r); err != nil {
			return err
		}
	}
	return nil
}

// BeginBarrier starts a barrier without waiting, so that a stalled shard need not delay the others.
func (h *Host) BeginBarrier(shards ...ShardID) PendingBarrier {
	b := PendingBarrier{h, slices.Clone(shards), make([]*read, len(shards))}
	_ = h.locked(func() { // await reports a stopped host
		h.groupCommit.countBarrier(h.self, h.now)
		for i, shard := range shards {
			if g := h.raftGroups[shard]; g != nil && g.mayAnswer() {
				b.reads[i] = g.nextRead()
			}
		}
	})
	return b
}

// Wait is Barrier for one of the shards given to BeginBarrier.
func (b PendingBarrier) Wait(ctx context.Context, shard ShardID) error {
	i := slices.Index(b.shards, shard)
	if i < 0 {
		return ErrNotHeld
	}
	return b.h.await(ctx, b.reads[i])
}

// WaitApplied returns once the local state machine has applied index. It is cheaper than a barrier.
func (h *Host) WaitApplied(ctx context.Context, shard ShardID, index uint64) error {
	var r *read
	var applied bool
	_ = h.locked(func() { // await reports a stopped host
		g := h.raftGroups[shard]
		if g == nil || !g.mayAnswer() {
			return
		}
		applied = g.applied.index >= index
		if applied {
			return
		}
		if g.reads.indexed == nil {
			g.reads.indexed = map[uint64]*read{}
		}
		r = g.reads.indexed[index]
		if r == nil {
			r = newRead()
			g.reads.indexed[index] = r
			g.want(index)
		}
	})
	if applied {
		return nil
	}
	return h.await(ctx, r)
}

func (h *Host) await(ctx context.Context, r *read) error {
	if r == nil {
		if err := h.Err(); err != nil {
			return err
		}
		return ErrNotHeld
	}
	select {
	case <-r.done: // a finished barrier counts even after ctx has ended
	default:
		if _, err := wait(ctx, h, r.done); err != nil {
			return err
		}
	}
	return r.err
}

// mayAnswer reports whether a barrier on this replica can be trusted.
func (g *raftGroup) mayAnswer() bool {
	return !g.unverified && !g.forked && g.download == nil && !g.dropping && g.members.isVoter(g.id)
}

func (g *raftGroup) nextRead() *read {
	if g.reads.next == nil {
		g.reads.next, g.reads.nextSince = newRead(), g.h.now
		g.queueRound()
	}
	return g.reads.next
}

func (g *raftGroup) queueRound() {
	if rs := &g.reads; rs.next != nil && rs.asking == nil && len(rs.awaited) < maxAwaited && !slices.Contains(g.h.asking, g) {
		if p := &g.h.groupCommit; len(g.h.asking) == 0 || rs.nextSince.Before(p.askedAt) {
			p.askedAt = rs.nextSince
		}
		g.h.asking = append(g.h.asking, g)
	}
}

// startRounds runs just before frames are sent, so that each round serves as many callers as it can.
func (h *Host) startRounds() {
	for len(h.asking) > 0 {
		g := h.asking[len(h.asking)-1]
		h.asking = h.asking[:len(h.asking)-1]
		r := g.reads.next
		if r == nil {
			continue
		}
		h.rounds++
		g.reads.next, g.reads.asking = nil, r
		r.round, r.askedAt = h.rounds, h.now
		r.target = g.last()
		g.ask(r, g.members.quorumSize()-1)
		g.checkRound()
	}
}

// ask sends the round's question to voters that have not had it, until count have. Every shard prefers the same
// peers, so that one frame to each serves them all.
func (g *raftGroup) ask(r *read, count int) {
	for _, p := range g.h.peers {
		if len(r.asked) >= count {
			return
		}
		isVoter := slices.ContainsFunc(g.members.voters, func(id replicaID) bool { return id.node() == p.node && g.alive(id) })
		if isVoter && !slices.Contains(r.asked, p.node) {
			r.asked = append(r.asked, p.node)
			g.h.note(p.node, note{kind: noteAsk, shard: g.shard, number: r.round})
		}
	}
}

// widenRound asks every voter that has not answered, again if need be.
func (g *raftGroup) widenRound() {
	if r := g.reads.asking; r != nil {
		r.asked, r.askedAt = slices.Clone(r.answered), g.h.now
		g.ask(r, len(g.members.voters))
	}
}

func (g *raftGroup) tickBarrier() {
	r := g.reads.asking
	if r == nil {
		return
	}
	late := g.h.now.Sub(r.askedAt) - widenAfter - 2*max(g.h.cfg.Linger, 0)
	if late < 0 {
		return
	}
	overdue := len(r.asked) == len(r.answered) // too few were in reach
	for _, node := range r.asked {
		if p := g.h.remote(node); !slices.Contains(r.answered, node) && late >= p.roundTrip*3/2 {
			g.h.demote(p)
			overdue = true
		}
	}
	if overdue {
		g.widenRound()
	}
}

// preferNeighbours orders the peers by how far their sites are, and then by their distance on a ring of node ids.
// Barriers then spread evenly, and
// the peers that a node asks are those that ask it, so questions and answers share frames.
func (h *Host) preferNeighbours() {
	h.ringAt = h.now
	ring := []NodeID{h.self}
	for _, r := range h.peers {
		if r.ready && !slices.Contains(h.deprioritized, r.node) {
			ring = append(ring, r.node)
		}
	}
	slices.Sort(ring)
	here := slices.Index(ring, h.self)
	distance := func(r *remote) int {
		i, _ := slices.BinarySearch(ring, r.node)
		ahead := (i - here + len(ring)) % len(ring)
		return min(2*ahead, 2*(len(ring)-ahead)+1)
	}
	away := h.siteDistances()
	for _, node := range h.deprioritized {
		away[node] = math.MaxInt64
	}
	slices.SortFunc(h.peers, func(a, b *remote) int {
		return cmp.Or(cmp.Compare(away[a.node], away[b.node]), distance(a)-distance(b))
	})
}

// Deprioritize makes these nodes the last that barriers ask and the last to stand for election, in place of those named before.
func (h *Host) Deprioritize(nodes []NodeID) {
	_ = h.locked(func() { // a stopped host waits for nobody
		h.deprioritized = nodes
		h.preferNeighbours()
	})
}

// demote makes a peer the last that barriers ask.
func (h *Host) demote(r *remote) {
	h.peers = append(slices.DeleteFunc(h.peers, func(other *remote) bool { return other == r }), r)
}

func (h *Host) answer(r *remote, g *raftGroup, ask note) {
	reply := note{kind: noteAnswer, shard: ask.shard, number: ask.number}
	if g != nil && !g.unverified && !g.forked {
		reply.replica, reply.last = g.id, g.last()
		g.onWant(r, reply.last.index)
	}
	h.note(r.node, reply)
}

func (g *raftGroup) onAnswer(from *remote, n note) {
	r := g.reads.asking
	if r == nil || r.round != n.number || slices.Contains(r.answered, from.node) {
		return
	}
	if !g.members.isVoter(n.replica) || n.replica.node() != from.node {
		g.h.demote(from)
		g.ask(r, len(g.members.voters))
		return
	}
	r.answered, r.target = append(r.answered, from.node), later(r.target, n.last)
	if from.node == g.leader.node() {
		g.reads.wantSent = max(g.reads.wantSent, n.last.index) // the leader took the question as a want
	}
	g.checkRound()
}

func (g *raftGroup) checkRound() {
	r := g.reads.asking
	if !g.members.hasQuorum(func(id replicaID) bool { return id == g.id || slices.Contains(r.answered, id.node()) }) {
		return
	}
	g.reads.asking, g.reads.awaited = nil, append(g.reads.awaited, r)
	g.finishReads()
	if len(g.reads.awaited) > 0 {
		g.want(r.target.index)
	}
}

func (g *raftGroup) want(index uint64) {
	g.reads.want = max(g.reads.want, index)
	g.sendWant()
}

func (g *raftGroup) sendWant() {
	if rs := &g.reads; rs.want > max(g.commit, rs.wantSent) && g.leader != 0 {
		rs.wantSent = rs.want
		g.h.note(g.leader.node(), note{kind: noteWant, shard: g.shard, number: rs.want})
	}
}

func (g *raftGroup) finishReads() {
	rs := &g.reads
	rs.awaited = slices.DeleteFunc(rs.awaited, func(r *read) bool {
		reached := g.applied.index >= g.members.index && !g.applied.before(r.target)
		if reached {
			r.finish(nil)
		}
		return reached
	})
	for index, r := range rs.indexed {
		if index <= g.applied.index {
			r.finish(nil)
			delete(rs.indexed, index)
		}
	}
	if len(rs.awaited) == 0 && len(rs.indexed) == 0 {
		rs.want = 0
	}
	g.queueRound()
}

// restartReads starts every barrier again, because its majority was one of other members. If the replica may no
// longer answer they fail.
func (g *raftGroup) restartReads() {
	rs := &g.reads
	begun := rs.awaited
	if rs.asking != nil {
		begun = append(begun, rs.asking)
	}
	rs.asking, rs.awaited = nil, nil
	if len(begun) > 0 {
		next := g.nextRead()
		next.joined = append(next.joined, begun...)
	}
	if g.mayAnswer() {
		g.queueRound()
		return
	}
	g.failReads(ErrNotHeld)
}

func (g *raftGroup) failReads(err error) {
	rs := &g.reads
	for _, r := range slices.AppendSeq(append(rs.awaited, rs.next, rs.asking), maps.Values(rs.indexed)) {
		if r != nil {
			r.finish(err)
		}
	}
	*rs = reads{}
}
