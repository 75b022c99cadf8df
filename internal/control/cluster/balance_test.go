package cluster

import (
	"slices"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/control/placement/placementtest"
	"github.com/grouplog/grouplog/internal/replication/replica"
)

func TestAShardThatIsOnlyReadCountsAsLoad(t *testing.T) {
	const shards, hot, bytesASecond = 66, 7, 80 << 20
	w := placementtest.NewWorld(20, 1, 5, shards)
	b, began := newBalancer(shards, defaultProbation), time.Now()
	led := make([]replica.ShardStatus, shards)
	for shard, p := range w.View.Placement {
		led[shard].Leader = p.Holders[0]
	}
	reader := w.View.Placement[hot].Holders[1] // not the leader
	for second := range 600 {
		seen := reports{}
		for _, n := range w.View.Nodes {
			seen[n.ID] = report{Started: began, Work: make([]work, shards)}
		}
		seen[reader].Work[hot].Served = uint64(second) * bytesASecond
		b.observe(w.View, seen, led, began.Add(time.Duration(second)*time.Second))
	}
	w.Rates = b.replicaRates
	w.Settle(t)
	for _, id := range w.View.Placement[hot].Holders {
		if held := placement.Count(w.View.Placement, func(p placement.Replicas) bool { return slices.Contains(p.Holders, id) }); held > 8 {
			t.Errorf("node %d holds the shard that is read, and %d in all; the mean is 16", id, held)
		}
	}
}

func TestALeaderStaysWhileANodeThatHasReturnedCatchesUpFromIt(t *testing.T) {
	b, now := newBalancer(1, defaultProbation), time.Now()
	b.returnedAt[2], b.returnedAt[3] = now.Add(-time.Minute), now.Add(-time.Hour)
	for member, stays := range map[replica.Member]bool{
		{Node: 2, Alive: true, Lag: 5000}: true,
		{Node: 2, Alive: true, Lag: 5}:    false,
		{Node: 2, Lag: 5000}:              false,
		{Node: 3, Alive: true, Lag: 5000}: false, // it may never catch up
	} {
		if b.awaitsMember(replica.ShardStatus{Members: []replica.Member{member}}, now) != stays {
			t.Errorf("with %+v, the leader stays: %v", member, !stays)
		}
	}
}
