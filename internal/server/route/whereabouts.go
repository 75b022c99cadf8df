package route

import (
	"cmp"
	"context"

	"github.com/grouplog/grouplog/proto/pb"
)

// Whereabouts reports whether a record is in its region and is not leaving it, and the region in which an edit of it would end up.
// That is its own if it has been deleted, whatever has its id elsewhere. A trail is followed no further than the first region that may not be read.
func (r *Router) Whereabouts(ctx context.Context, ref *pb.RecordRef, mayRead func(region, typ string) bool) (stays bool, endsIn string, _ error) {
	step := hop{to: ref.Region}
	for range maxHops {
		if !mayRead(step.to, ref.Type) {
			return false, step.to, nil
		}
		reply, err := r.moves.redirects.Call(ctx, r.ShardOf(step.to), &pb.RedirectsCall{From: step.from, Region: step.to, Type: ref.Type, Ids: []string{ref.Id}})
		switch to, known := reply.GetMovedTo()[ref.Id]; {
		case err != nil || !known:
			return false, ref.Region, err
		case to != "":
			step = hop{step.to, to}
		case step.from != "":
			return false, step.to, nil
		default: // a move's target has the record before its source gives it up
			at, err := r.locate(ctx, &pb.LocateCall{Region: ref.Region, Type: ref.Type, Id: ref.Id})
			return at.GetHere() && !at.GetLeaving(), cmp.Or(at.GetMovedTo(), ref.Region), err
		}
	}
	return false, "", nil
}
