package replica

import "slices"

// This file serves the forming of a new cluster from a minority of the replicas.

// LogEnd is the last entry that a replica has, committed or not.
type LogEnd struct{ Term, Index uint64 }

// Later reports whether a log has all that is committed in another, by Raft's own rule, and is not the same.
func (e LogEnd) Later(other LogEnd) bool {
	return e.Term > other.Term || e.Term == other.Term && e.Index > other.Index
}

// LogEnds returns those of this node's replicas.
func (h *Host) LogEnds() (map[ShardID]LogEnd, error) {
	ends := map[ShardID]LogEnd{}
	return ends, h.locked(func() {
		for _, g := range h.ordered {
			if last := g.last(); !g.dropping {
				ends[g.shard] = LogEnd{last.term, last.index}
			}
		}
	})
}

// Stored returns this leader's commit index, and the furthest that any of these nodes has stored. Both are 0 on another node.
func (h *Host) Stored(shard ShardID, nodes []NodeID) (commit, stored uint64) {
	_ = h.locked(func() { // a stopped host leads nothing
		g := h.raftGroups[shard]
		if g == nil || g.lead == nil {
			return
		}
		commit = g.commit
		for id, f := range g.lead.followers {
			if slices.Contains(nodes, id.node()) {
				stored = max(stored, f.match)
			}
		}
	})
	return commit, stored
}
