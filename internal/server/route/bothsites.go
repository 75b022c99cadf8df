package route

import (
	"context"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/replication/peer"
	"github.com/grouplog/grouplog/internal/replication/replica"
)

const storedPoll = 5 * time.Millisecond

// awaitBothSites comes between the steps of a move. If a shard lies in just two sites, one commits without the other, from which
// a cluster may have to be formed. If that has a later step without the earlier, the record can be mended, but not its writers' receipts.
// The moves of one site must go on without the other, so after one wait in vain there is none until that has caught up.
func (r *Router) awaitBothSites(ctx context.Context, local *Local) {
	shard, view, own := replica.ShardID(local.ID()), r.cluster.View(), r.cluster.Self().Site()
	var others []peer.NodeID
	var site string
	for _, id := range view.Holders(shard) {
		switch n, _ := view.Node(id); {
		case n.Site() == own:
		case others != nil && n.Site() != site:
			return
		default:
			others, site = append(others, id), n.Site()
		}
	}
	if others == nil {
		return
	}
	wanted, stored := r.host.Stored(shard, others)
	if stored < local.outwaited.Load() {
		return
	}
	for began, commit := clock.Now(), wanted; stored < min(wanted, commit) && loops.Sleep(ctx, storedPoll); commit, stored = r.host.Stored(shard, others) {
		if clock.Since(began) > Timeout {
			local.outwaited.Store(wanted)
			return
		}
	}
}
