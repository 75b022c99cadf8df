package cluster

import (
	"testing"

	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/replication/peer"
	"github.com/grouplog/grouplog/internal/replication/replica"
)

// Node 4 died in its rebuild, without a vote, and node 5 is being replaced by node 6.
func TestAMoveDoesNotWaitForAHolderThatDiedInItsRebuild(t *testing.T) {
	old, next := []peer.NodeID{1, 2, 3, 4, 5}, []peer.NodeID{1, 2, 3, 4, 6}
	for _, step := range []struct {
		replicas     placement.Replicas
		voters       []peer.NodeID
		down, wanted peer.NodeID
	}{
		{placement.Replicas{Holders: old, Target: next}, []peer.NodeID{1, 2, 3, 5}, 4, 6},
		{placement.Replicas{Holders: old, Target: next}, []peer.NodeID{1, 2, 3, 5, 6}, 4, 0},
		{placement.Replicas{Holders: next}, []peer.NodeID{1, 2, 3, 5, 6}, 4, 0},
		{placement.Replicas{Holders: next}, []peer.NodeID{1, 2, 3, 6}, 4, 4},
		// A new replica is never passed over, and nor is a holder that is up.
		{placement.Replicas{Holders: old, Target: next}, old, 6, 6},
		{placement.Replicas{Holders: old, Target: next}, []peer.NodeID{1, 2, 3, 5, 6}, 5, 4},
	} {
		var members []replica.Member
		for _, id := range step.voters {
			members = append(members, replica.Member{Node: id, Voter: true})
		}
		if got, _ := nextAddition(step.replicas, members, func(id peer.NodeID) bool { return id != step.down }); got != step.wanted {
			t.Errorf("%+v: node %d is added next", step, got)
		}
	}
}
