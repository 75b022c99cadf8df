package gateway

import (
	"cmp"

	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// checkAllowed refuses a request whose store, or whose device, this cluster may not serve now.
func (s *session) checkAllowed(request *pb.SyncRequest) error {
	c := s.cluster
	// A restore keeps the cluster's id. This comes before the epoch, since a tablet that hears of a later one offers its edits again.
	if request.Cluster != 0 && request.Cluster != clusterSum(s.cluster) {
		return wire.Refuse(wire.CodeOtherCluster, "this device's store belongs to another cluster: use a new store for this one")
	}
	if s.grant.Surrender && (!request.Surrender || len(request.Tables) > 0) {
		return TokenRefusal(auth.ErrEraseOrdered)
	}
	// Its uploads may be failed calls, or other users'. And the device would take any answer for leave to erase itself.
	if request.Surrender && !s.grant.Surrender {
		return wire.ErrNotOrdered
	}
	if err := cmp.Or(c.CheckTabletsEpoch(request.Epoch, request.Roster), c.CheckHold(s.grant)); err != nil {
		return err
	}
	if epoch := c.Charter().Epoch; request.Epoch != 0 && request.Epoch != epoch {
		refusal := wire.Refuse(wire.CodeEpochChanged, "the cluster has been restored from a backup")
		refusal.Epoch = epoch
		return refusal
	}
	return nil
}
