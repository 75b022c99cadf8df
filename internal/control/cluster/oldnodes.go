package cluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/pki"
)

// oldNodesPatience is what a lost machine that does not even refuse the connection costs the operator.
const oldNodesPatience = 5 * time.Second

// ErrOutOfReach means that only the operator can say whether the old cluster is gone, or is to go on beside a rehearsal.
var ErrOutOfReach = errors.New("the old cluster is out of reach, and may still run")

// CheckOldNodes fails if the cluster that a restored one is to replace still has a quorum, and so acknowledges writes that would be lost.
// Unless the operator has said what the restore is for, it also fails with ErrOutOfReach. The client is the restored cluster's.
func (r Restoration) CheckOldNodes(ctx context.Context, client *admin.Client, restored pki.Charter) error {
	if r.Intent == Rehearse {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, oldNodesPatience)
	defer cancel()
	asking, ctx := errgroup.WithContext(ctx)
	silent := make([]bool, len(r.OldNodes))
	for i, address := range r.OldNodes {
		asking.Go(func() error {
			node, old := client.At(address), new(Status)
			node.Cluster, node.Slow = "", nil
			if err := node.Call(ctx, http.MethodGet, "/admin/v1/status/confirmed", nil, old); err != nil || !old.precedes(restored) {
				silent[i] = isSilence(err) && !slices.Contains(client.Addresses(), address)
				return nil
			}
			return fmt.Errorf("the old cluster still runs at %s, and what it saves will be lost: stop its nodes, or pass --rehearsal if it is to go on", address)
		})
	}
	if err := asking.Wait(); err != nil {
		return err
	}
	if i := slices.Index(silent, true); i >= 0 && r.Intent == "" {
		return fmt.Errorf("%w at %s: give `grouplog tablets release` --replace if it is to stop, or --rehearsal if it is to go on", ErrOutOfReach, r.OldNodes[i])
	}
	return nil
}

// isSilence reports whether a call has failed without a word from the machine. One that refuses the connection runs no node there.
func isSilence(err error) bool {
	if failed, ok := errors.AsType[*net.OpError](err); ok && failed.Op == "dial" {
		return !errors.Is(err, syscall.ECONNREFUSED)
	}
	failed, ok := errors.AsType[net.Error](err)
	return ok && failed.Timeout()
}

func (s *Status) precedes(restored pki.Charter) bool {
	return s.Cluster.ID == restored.ID && s.Cluster.Epoch < restored.Epoch && s.Restoration.Intent != Rehearse
}
