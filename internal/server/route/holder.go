package route

import (
	"context"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// Holder returns the call that finds a record which has left a table for movedTo, or nil if the record has since been deleted.
func (r *Router) Holder(ctx context.Context, left record.Table, id, movedTo string) (*pb.LocateCall, error) {
	source, err := r.moves.redirects.Call(ctx, r.ShardOf(left.Region), &pb.RedirectsCall{Region: left.Region, Type: left.Type, Ids: []string{id}})
	if err != nil {
		return nil, err
	}
	first := &pb.LocateCall{From: left.Region, Region: movedTo, Type: left.Type, Id: id}
	if source.MovedTo[id] == movedTo {
		first.Departure = source.Departures[id]
	}
	holder, _, err := r.follow(ctx, first, "")
	return holder, err
}

// Find is Holder for a record that may still be in the table.
func (r *Router) Find(ctx context.Context, table record.Table, id string) (*pb.LocateCall, error) {
	holder, _, err := r.follow(ctx, &pb.LocateCall{Region: table.Region, Type: table.Type, Id: id}, "")
	return holder, err
}
