package office

import (
	"context"
	"io"
	"slices"

	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// An erase and escrow list each call in the region that it names, so one record's calls can be on several lists.
// Those have no order between them but the times at which the calls were made.

// awaitedMoves names the listed calls that may bring a call's records to its region, or free their ids.
type awaitedMoves struct {
	Device, Region string
	MadeMS         int64
	Edited         [][2]string // by type and id
	Created        [][2]string
	Moves          bool // it takes away a record that is there, so it need not wait for one to come
}

// checkListedMoves refuses to apply a call ahead of such a one.
func (s *Server) checkListedMoves(ctx context.Context, item *pb.Refused) error {
	spread := item.Reason.GetCode() == record.CodeErased || s.cluster.Charter().Epoch > 1
	if !spread || item.MadeMs == 0 {
		return nil
	}
	q := awaitedMoves{Device: item.Device, Region: item.Region, MadeMS: item.MadeMs}
	for _, e := range item.Edits {
		q.Edited = append(q.Edited, [2]string{e.Type, e.Id})
		if takesAway(e) && !q.Moves {
			var err error
			q.Moves, err = s.holds(ctx, s.router.ShardOf(item.Region), recordQuery{Table: record.Table{Region: item.Region, Type: e.Type}, ID: e.Id})
			if err != nil {
				return err
			}
		}
		if creates(e) {
			q.Created = append(q.Created, [2]string{e.Type, e.Id})
		}
	}
	return s.checkAwaited(ctx, q)
}

func (s *Server) checkAwaited(ctx context.Context, q awaitedMoves) error {
	for _, id := range s.router.Shards() {
		awaits, err := s.listedMoves(ctx, id, q)
		if err != nil {
			return err
		}
		if awaits { // the token may not read that region
			return wire.Refuse(wire.CodeImpossible, "the call may count on a move or a delete that another region lists: apply or dismiss that one first")
		}
	}
	return nil
}

func takesAway(e *pb.Edit) bool { return e.Op == pb.Edit_MOVE || e.Op == pb.Edit_DELETE }

func holdsOn(shard *store.Shard, q recordQuery) (bool, error) {
	where, err := shard.Locate(q.Table, q.ID)
	return where.Exists, err
}

func listedMovesOn(shard *store.Shard, q awaitedMoves) (awaits bool, _ error) {
	err := shard.Refused(0, func(_ uint64, other *pb.Refused) error {
		// The calls of one Apply have one time. Then the one that finds its record goes first.
		earlier := other.MadeMs < q.MadeMS || other.MadeMs == q.MadeMS && !q.Moves
		if other.Region == q.Region || other.MadeMs == 0 || !earlier {
			return nil
		}
		// A shared tablet's users may have tokens of their own, and a restore also loses the moves that a tablet has only seen.
		// But if another's move has met the id in this region, then that is a different record.
		own := other.Device == q.Device
		brings := own || other.Reason.GetCode() != record.CodeIDTaken
		awaits = slices.ContainsFunc(other.Edits, func(e *pb.Edit) bool {
			id := [2]string{e.Type, e.Id}
			return brings && e.Op == pb.Edit_MOVE && e.MovedTo == q.Region && slices.Contains(q.Edited, id) ||
				own && e.Op == pb.Edit_DELETE && slices.Contains(q.Created, id)
		})
		if awaits {
			return io.EOF
		}
		return nil
	})
	return awaits, err
}
