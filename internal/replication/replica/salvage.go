package replica

import (
	"context"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// This file serves the forming of a new cluster from a minority of the replicas.

// LogEnd is the last entry that a replica has, and the last that it knows to be committed.
type LogEnd struct{ Term, Index, Commit uint64 }

// Later reports whether a log has all that is committed in another, by Raft's own rule, and is not the same.
func (e LogEnd) Later(other LogEnd) bool {
	return entryID{other.Term, other.Index}.before(entryID{e.Term, e.Index})
}

// LogEnds returns those of this node's replicas, once it is linked to no peer that could add to them.
func (h *Host) LogEnds(ctx context.Context) (map[ShardID]LogEnd, error) {
	ends := map[ShardID]LogEnd{}
	return ends, h.until(ctx, func() (bool, error) {
		if slices.ContainsFunc(h.peers, func(r *remote) bool { return r.connected }) || slices.ContainsFunc(h.ordered, func(g *raftGroup) bool { return g.download != nil }) {
			return false, nil
		}
		for _, g := range h.ordered {
			if last := g.last(); !g.dropping && !g.forked {
				ends[g.shard] = LogEnd{last.term, last.index, g.commit}
			}
		}
		return true, nil
	})
}

// StoredState returns a replica's state machine as it is, which may be far behind. StoredEntries has the rest.
func (h *Host) StoredState(shard ShardID) (RaftSnapshot, error) {
	var g *raftGroup
	if err := h.locked(func() { g = h.raftGroups[shard] }); err != nil {
		return nil, err
	}
	if g == nil {
		return nil, ErrNotHeld
	}
	g.machine.Lock()
	defer g.machine.Unlock()
	return g.machine.RaftSnapshot()
}

// Stored returns this leader's commit index, and the furthest that any of these nodes has stored. Both are 0 on another node.
func (h *Host) Stored(shard ShardID, nodes []NodeID) (commit, stored uint64) {
	_ = h.locked(func() { // a stopped host leads nothing
		g := h.raftGroups[shard]
		if g == nil || g.lead == nil {
			return
		}
		commit = g.commit
		g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			if slices.Contains(nodes, replicaID(id).node()) {
				stored = max(stored, progress.Match)
			}
		})
	})
	return commit, stored
}
