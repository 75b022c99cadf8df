package route

import (
	"context"

	"github.com/grouplog/grouplog/proto/pb"
)

// Whereabouts follows a record's redirects to the region that holds it. It names none if the record has ended,
// is leaving the region that it was asked for in, or has come back to that meanwhile.
func (r *Router) Whereabouts(ctx context.Context, ref *pb.RecordRef) (*pb.Whereabouts_Record, error) {
	var followed *pb.Followed
	region := ref.Region
	for range maxHops {
		reply, err := r.moves.redirects.Call(ctx, r.ShardOf(region), &pb.RedirectsCall{From: followed.GetFrom(), Region: region, Type: ref.Type, Ids: []string{ref.Id}})
		if err != nil {
			return nil, err
		}
		switch to, known := reply.MovedTo[ref.Id]; {
		case !known || to == ref.Region:
			return new(pb.Whereabouts_Record), nil
		case to != "":
			region, followed = to, &pb.Followed{Origin: ref.Region, From: region, Position: reply.Position}
		case followed != nil:
			return &pb.Whereabouts_Record{Region: region, Followed: followed}, nil
		default:
			// A move's target has the record before its source gives it up.
			at, err := r.locate(ctx, &pb.LocateCall{Region: region, Type: ref.Type, Id: ref.Id})
			if err != nil || !at.Here || at.Leaving {
				return new(pb.Whereabouts_Record), err
			}
			return &pb.Whereabouts_Record{Region: region}, nil
		}
	}
	return new(pb.Whereabouts_Record), nil
}
