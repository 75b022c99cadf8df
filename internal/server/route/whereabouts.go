package route

import (
	"context"

	"github.com/grouplog/grouplog/proto/pb"
)

// Whereabouts reports whether a record is in its region and is not leaving it, or else the region that it has gone to, if any.
func (r *Router) Whereabouts(ctx context.Context, ref *pb.RecordRef) (stays bool, movedTo string, _ error) {
	reply, err := r.moves.redirects.Call(ctx, r.ShardOf(ref.Region), &pb.RedirectsCall{Region: ref.Region, Type: ref.Type, Ids: []string{ref.Id}})
	if err != nil {
		return false, "", err
	}
	if to, known := reply.MovedTo[ref.Id]; !known || to != "" {
		return false, to, nil
	}
	// A move's target has the record before its source gives it up.
	at, err := r.locate(ctx, &pb.LocateCall{Region: ref.Region, Type: ref.Type, Id: ref.Id})
	return at.GetHere() && !at.GetLeaving(), at.GetMovedTo(), err
}
