package replica

import (
	"context"
	"testing"
)

// TestExploreSwaps is TestExplore with many moves by joint consensus.
func TestExploreSwaps(t *testing.T) {
	exploreSeedsOf(t, func(w *world) { w.swaps = true }, "swaps done", "swaps undone")
}

var swapFaults = []fault{
	{"begin a swap", func(w *world, n *simNode) {
		shard := w.anyShardLocked()
		for _, to := range w.shuffledLocked() {
			if len(w.shards[shard].members.on(to.id)) == 0 {
				w.askLocked(n, func(ctx context.Context, h *Host) error { return h.AddReplica(ctx, shard, to.id) })
				return
			}
		}
	}},
	{"end a swap", func(w *world, _ *simNode) {
		shard := w.anyShardLocked()
		s := w.shards[shard].members.swap
		id := pick(w, s.joining, s.leaving)
		// Unlike RemoveReplica, this lapses with the swap, so that the shard keeps its number of voters.
		w.askLocked(w.leaderLocked(shard), func(ctx context.Context, h *Host) error {
			return h.asLeader(ctx, shard, func(g *raftGroup) (bool, error) {
				if id == 0 || g.members.swap != s {
					return true, nil
				}
				return false, g.removeMember(id)
			})
		})
	}},
}

// replaced names any voter, unless the shard needs one more for its unreliable disks to be a minority, as in a rebuild.
func (w *world) replaced(shard ShardID, _ NodeID) (node NodeID) {
	w.locked(func() {
		if s := w.shards[shard]; len(s.members.voters)-len(s.leaving) > 2*len(w.unreliable) {
			node = pick(w, s.members.voters...).node()
		}
	})
	return node
}
