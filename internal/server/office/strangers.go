package office

import (
	"context"

	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// Conflicts and refused calls wait for the office for any time, in which their records may be deleted and the ids used again.

var errStranger = wire.Refuse(wire.CodeImpossible, "the conflict's record has been deleted, and one that has moved has its id now: keep %q", KeepCurrent)

// metByStranger reports whether a conflict's record has been deleted, and its id has passed to one that has moved in or on.
func metByStranger(shard *store.Shard, name conflictName, c *pb.Conflict) (bool, error) {
	since := uint64(name.ID.Position)
	if c.Code == record.ConflictDeleted {
		since = 0
	}
	return shard.PassedToStranger(record.Table{Region: name.Region, Type: c.Type}, c.Record, since)
}

// checkNoStranger is for a resolution that edits the record in another region.
func checkNoStranger(shard *store.Shard, name conflictName, c *pb.Conflict) error {
	stranger, err := metByStranger(shard, name, c)
	if stranger && err == nil {
		return errStranger
	}
	return err
}

// reviewFailure is callFailure for a part of a refused call. If an edit had followed a record that is gone, it meets "moved" to its origin,
// where the record is not.
func (s *Server) reviewFailure(ctx context.Context, p part, receipt *Receipt) error {
	for _, o := range receipt.Outcomes {
		e := p.edits[o.Edit]
		if o.Conflict == nil || e.Followed == nil || o.Conflict.MovedTo != e.Followed.Origin {
			continue
		}
		redirect, err := s.redirect(ctx, s.router.ShardOf(p.region), recordQuery{Table: record.Table{Region: p.region, Type: e.Type}, ID: e.Id})
		if err != nil {
			return err
		}
		if redirect != e.Followed.Origin {
			return wire.Refuse(wire.CodeImpossible, "a record that the call has followed from the region %q has been deleted, or its move from there is still listed", e.Followed.Origin)
		}
	}
	return callFailure(receipt)
}
