package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/replication/peer"
)

const (
	// prepareTimeout bounds one attempt to prepare the replacement for a lost replica.
	prepareTimeout = 10 * time.Second
	// prepareRetry is the pause before a node that could not be reached is asked again for a new replica.
	prepareRetry = 200 * time.Millisecond
)

type change uint64

const (
	changeAdd change = iota + 1
	changeRemove
	changeLeader
)

// changeErrors are the results that keep their identity on the way back from the leader, by position.
var changeErrors = []error{nil, ErrNotLeader, ErrQuorum, ErrNotHeld, ErrStopped}

// AddReplica gives node a replica, and returns once it has caught up and votes. It works from any node. If ctx
// ends first the replica goes on catching up, and RemoveReplica calls that off.
func (h *Host) AddReplica(ctx context.Context, shard ShardID, node NodeID) error {
	return h.requestChange(ctx, changeAdd, shard, node)
}

// RemoveReplica takes node's replica away. It fails with ErrQuorum if too few other voters are alive, and waits
// while too few of them keep up. It works from any node.
func (h *Host) RemoveReplica(ctx context.Context, shard ShardID, node NodeID) error {
	return h.requestChange(ctx, changeRemove, shard, node)
}

// TransferLeader makes node the shard's leader, or fails with ErrNotHeld if it has no live voter, is slow or is
// draining. It works from any node.
func (h *Host) TransferLeader(ctx context.Context, shard ShardID, node NodeID) error {
	return h.requestChange(ctx, changeLeader, shard, node)
}

// requestChange takes a change to whoever leads, until one has carried it out. Every change is idempotent.
func (h *Host) requestChange(ctx context.Context, c change, shard ShardID, node NodeID) error {
	if err := checkNodeID(node); err != nil {
		return err
	}
	for {
		changed := h.Changed()
		err := ErrNotLeader
		if leader, ok := h.Leader(shard); ok {
			err = h.sendChange(ctx, leader, newPayload(uint64(c), uint64(shard), uint64(node)))
		}
		if !errors.Is(err, ErrNotLeader) {
			return err
		}
		select {
		case <-changed:
		case <-time.After(tickInterval):
		case <-h.Done():
			return h.Err()
		case <-ctx.Done():
			return fmt.Errorf("shard %d has no leader: %w", shard, ctx.Err())
		}
	}
}

func (h *Host) sendChange(ctx context.Context, leader NodeID, req []byte) error {
	reply, err := h.cfg.Transport.Call(ctx, leader, methodChange, req)
	if errors.Is(err, peer.ErrUnreachable) || errors.Is(err, peer.ErrBroken) {
		return ErrNotLeader
	} else if err != nil {
		return errors.Join(ctx.Err(), err)
	}
	d := openPayload(reply)
	err = changeErrors[d.atMost(uint64(len(changeErrors)-1))]
	if errors.Is(err, ErrStopped) {
		return ErrNotLeader
	}
	return errors.Join(d.Err(), err)
}

func (h *Host) serveChange(ctx context.Context, _ NodeID, req []byte) ([]byte, error) {
	d := openPayload(req)
	c, shard, node := change(d.Uvarint()), d.shard(), NodeID(d.Uvarint())
	err := d.Err()
	switch {
	case err != nil:
	case c == changeAdd:
		err = h.add(ctx, shard, node)
	case c == changeRemove:
		err = h.asLeader(ctx, shard, func(g *raftGroup) (bool, error) { return g.remove(node) })
	case c == changeLeader:
		err = h.asLeader(ctx, shard, func(g *raftGroup) (bool, error) { return g.transfer(node) })
	default:
		err = record.ErrMalformed
	}
	if code := slices.IndexFunc(changeErrors, func(known error) bool { return errors.Is(err, known) }); code >= 0 {
		return newPayload(uint64(code)), nil
	}
	return nil, err
}

// asLeader repeats step, whenever no other change is under way, until it is done or leadership is lost.
func (h *Host) asLeader(ctx context.Context, shard ShardID, step func(*raftGroup) (bool, error)) error {
	return h.until(ctx, func() (bool, error) {
		g := h.raftGroups[shard]
		if g == nil || g.lead == nil {
			return false, ErrNotLeader
		}
		if !g.mayChange() {
			return false, nil
		}
		return step(g)
	})
}

func (g *raftGroup) mayChange() bool {
	return g.scanned >= g.lead.pendingChange && g.lead.handover.to == 0
}

func (g *raftGroup) proposeChange(kind pb.ConfChangeType, id replicaID) {
	g.proposeConfChange(&pb.ConfChange{Type: kind.Enum(), NodeId: new(uint64(id))})
}

func (g *raftGroup) proposeConfChange(change pb.ConfChangeI) {
	if g.raft.ProposeConfChange(change) == nil {
		g.lead.pendingChange = g.log.next()
		g.touch()
	}
}

func (h *Host) add(ctx context.Context, shard ShardID, node NodeID) error {
	// A link that is still being dialled, or is silent for a moment, refuses calls at once. That should only cost time.
	err := h.admit(ctx, shard, node)
	for errors.Is(err, peer.ErrUnreachable) {
		select {
		case <-ctx.Done():
			return errors.Join(ctx.Err(), err)
		case <-time.After(prepareRetry):
		}
		err = h.admit(ctx, shard, node)
	}
	if err != nil {
		return err
	}
	return h.asLeader(ctx, shard, func(g *raftGroup) (bool, error) {
		ids := g.members.on(node)
		if len(ids) == 0 {
			return false, fmt.Errorf("node %d was removed from shard %d while it was being added", node, shard)
		}
		return len(ids) == 1 && g.members.isVoter(ids[0]) && !slices.Contains(g.lost, ids[0]), nil
	})
}

// admit has node prepare a replica, and makes that a learner. The id is durable on its node before any
// configuration names it, so a node that does not know an id has lost it.
func (h *Host) admit(ctx context.Context, shard ShardID, node NodeID) error {
	var req []byte
	var replaces bool
	err := h.asLeader(ctx, shard, func(g *raftGroup) (bool, error) {
		req, replaces = g.members.append(newPayload(uint64(shard))), len(g.members.on(node)) > 0
		return true, nil
	})
	if err != nil {
		return err
	}
	reply, err := h.cfg.Transport.Call(ctx, node, methodPrepare, req)
	if err != nil {
		return fmt.Errorf("prepare shard %d on node %d: %w", shard, node, err)
	}
	d := openPayload(reply)
	id := d.replica()
	if d.Err() != nil || id.node() != node {
		return errors.Join(d.Err(), record.ErrMalformed)
	}
	return h.asLeader(ctx, shard, func(g *raftGroup) (bool, error) {
		g.lost = slices.DeleteFunc(g.lost, func(other replicaID) bool { return other == id })
		if g.members.has(id) || replaces && len(g.members.on(node)) == 0 {
			return true, nil
		}
		if g.members.swapping() {
			return false, g.endSwap()
		}
		g.proposeChange(pb.ConfChangeAddLearnerNode, id)
		return false, nil
	})
}

// reconcileMembers takes the next step in replacing lost replicas and promoting learners. It decides from the
// configuration alone, so a new leader carries on where the last one stopped.
func (g *raftGroup) reconcileMembers() {
	l := g.lead
	if len(g.lost) == 0 && len(g.members.learners) == 0 || !g.mayChange() {
		return
	}
	if g.members.swapping() {
		_ = g.endSwap() // the next tick tries again
		return
	}
	for _, lost := range g.lost {
		ids := g.members.on(lost.node())
		i := slices.IndexFunc(ids, func(id replicaID) bool { return !slices.Contains(g.lost, id) })
		if i < 0 {
			g.startReplacing(lost.node())
		} else if !g.members.isVoter(lost) || l.follower(ids[i]).keepingUp {
			g.proposeChange(pb.ConfChangeRemoveNode, lost)
			return
		}
	}
	for _, id := range g.members.learners {
		if l.follower(id).keepingUp && len(g.members.on(id.node())) == 1 {
			g.promote(id)
			return
		}
	}
}

func (g *raftGroup) startReplacing(node NodeID) {
	h, l := g.h, g.lead
	if l.admitting || h.readyRemote(node) == nil {
		return
	}
	l.admitting = true
	h.wg.Go(func() {
		ctx, cancel := context.WithTimeout(h.ctx, prepareTimeout)
		defer cancel()
		if err := h.admit(ctx, g.shard, node); err != nil {
			h.logger.Debug("cannot replace a lost replica yet", "shard", g.shard, "peer", node, "error", err)
		}
		_ = h.locked(func() { l.admitting = false })
	})
}

// remove takes the next step in removing a node's replicas.
func (g *raftGroup) remove(node NodeID) (done bool, err error) {
	ids := g.members.on(node)
	if len(ids) == 0 {
		return true, nil
	}
	if g.members.swapping() && !g.members.swap.has(ids[0]) {
		return false, g.endSwap()
	}
	return false, g.removeMember(ids[0])
}

// removeMember takes the next step in removing one replica.
func (g *raftGroup) removeMember(id replicaID) error {
	if g.members.isVoter(id) {
		left := g.members.without(id)
		if !left.hasQuorum(g.alive) {
			return ErrQuorum
		}
		// A node that is connected may yet turn out to have lost its replica.
		if !left.hasQuorum(g.keepsUp) {
			return nil
		}
	}
	if id != g.id {
		g.proposeRemoval(id)
		return nil
	}
	for _, r := range g.h.peers {
		if to := g.successor(r.node); to != 0 {
			g.startHandover(to) // the request then goes to the new leader
			break
		}
	}
	return nil
}

func (g *raftGroup) transfer(node NodeID) (done bool, err error) {
	if node == g.h.self {
		return true, nil
	}
	fit := g.h.now.Sub(g.h.cfg.Transport.SlowAt(node)) > slowMemory && g.h.remote(node).eligibility == eligible
	if !fit || !slices.ContainsFunc(g.liveVoters(), func(id replicaID) bool { return id.node() == node }) {
		return false, ErrNotHeld
	}
	if to := g.successor(node); to != 0 && g.h.now.After(g.lead.handover.retryAt) {
		g.startHandover(to)
	}
	return false, nil
}
