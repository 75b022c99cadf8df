package cluster

import (
	"testing"

	"github.com/grouplog/grouplog/internal/control/placement/placementtest"
	"github.com/grouplog/grouplog/internal/replication/replica"
)

func TestACopyCountsOnlyOnceItsDataIsChecked(t *testing.T) {
	for _, copies := range []int{1, 3} {
		view := placementtest.NewWorld(copies, 1, copies, 1).View
		view.Format = Format
		var members []replica.Member
		for _, n := range view.Nodes {
			members = append(members, replica.Member{Node: n.ID, Voter: true, Alive: true})
		}
		for _, unchecked := range []bool{false, true} {
			seen := reports{}
			for _, n := range view.Nodes {
				shard := replica.ShardStatus{Leader: 1, Term: 1, Holds: true, State: "follower"}
				if n.ID == 1 {
					shard.State, shard.Members = "leader", members
				}
				seen[n.ID] = report{Replicas: replica.Status{Shards: []replica.ShardStatus{shard}}, CertValid: true, Unchecked: unchecked && n.ID == 1}
			}
			spare := copies / 2
			if unchecked {
				spare = 0
			}
			if s := summarize(view, seen); s.Settled == unchecked || s.SpareFailures != spare {
				t.Errorf("%d copies, one unchecked: %v; settled: %v, with %d failures to spare", copies, unchecked, s.Settled, s.SpareFailures)
			}
		}
	}
}
