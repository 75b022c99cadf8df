package route

import (
	"testing"

	"github.com/grouplog/grouplog/internal/replication/peer"
)

func TestAReadGoesToAnotherHolderThanTheOneThatFailed(t *testing.T) {
	for name, c := range map[string]struct {
		failed, preferred, want peer.NodeID
		others                  []peer.NodeID
	}{
		"this node failed":   {1, 1, 2, []peer.NodeID{2}},
		"a peer failed":      {2, 1, 1, []peer.NodeID{2, 3}},
		"it was drawn again": {2, 2, 3, []peer.NodeID{2, 3}},
		"there is no other":  {1, 1, 1, nil},
	} {
		if got := avoid(c.failed, c.preferred, c.others); got != c.want {
			t.Errorf("%s: node %d is asked, want %d", name, got, c.want)
		}
	}
}
