package cluster

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/pki"
)

// oldNodesPatience is what a lost machine that does not even refuse the connection costs the operator.
const oldNodesPatience = 5 * time.Second

// CheckOldNodes fails if the cluster that a restored one is to replace still has a quorum, and so acknowledges writes that would be lost.
func (r Restoration) CheckOldNodes(ctx context.Context, client *admin.Client, restored pki.Charter) error {
	if r.Intent == Rehearse {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, oldNodesPatience)
	defer cancel()
	asking, ctx := errgroup.WithContext(ctx)
	for _, address := range r.OldNodes {
		asking.Go(func() error {
			node, old := client.At(address), new(Status)
			node.Cluster, node.Slow = "", nil
			if node.Call(ctx, http.MethodGet, "/admin/v1/status/confirmed", nil, old) != nil || !old.precedes(restored) {
				return nil
			}
			return fmt.Errorf("the old cluster still runs at %s, and what it saves will be lost: stop its nodes, or pass --rehearsal if it is to go on", address)
		})
	}
	return asking.Wait()
}

func (s *Status) precedes(restored pki.Charter) bool {
	return s.Cluster.ID == restored.ID && s.Cluster.Epoch < restored.Epoch && s.Restoration.Intent != Rehearse
}
