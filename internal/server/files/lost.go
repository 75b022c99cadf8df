package files

import (
	"context"
	"errors"
	"slices"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/replication/peer"
	"github.com/grouplog/grouplog/proto/pb"
)

// errGone has a code that tablets of every release take as being about the one file, so they go on with the others.
var errGone = wire.Refuse(wire.CodeNotUploaded, "the cluster has no sound copy of this file, until it is uploaded again or restored from a backup")

// explainFailure tells a reader for whom no copy has worked whether there is any point in waiting.
func (s *Service) explainFailure(ctx context.Context, hash string, file *pb.StoredFile, failure error) error {
	if !errors.Is(failure, errOutOfReach) || file.Object == "" && len(s.mayHold(ctx, hash, s.memberHolders(file), true)) > 0 {
		return failure
	}
	// The copies may have failed because the file has just moved.
	found, err := s.find(ctx, hash, new(pb.FileQuery))
	if err != nil || found.File == nil || !samePlace(found.File, file) {
		return failure
	}
	bucket, err := s.bucket()
	restored := err == nil && (bucket == nil || !bucket.owns(file.Object)) // the object is that of the cluster which was backed up
	if file.Object == "" || found.File.Lost || restored {
		if !found.File.Lost {
			s.mendSoon(hash) // which has status count it
		}
		return errGone
	}
	return failure
}

// memberHolders returns those of a file's holders that have not been removed.
func (s *Service) memberHolders(file *pb.StoredFile) []peer.NodeID {
	view := s.cluster.View()
	return slices.DeleteFunc(convert[peer.NodeID](file.Holders), func(id peer.NodeID) bool {
		_, member := view.Node(id) // a restored catalog names the nodes of the cluster that was backed up
		return !member || slices.Contains(view.Removed, id)
	})
}
