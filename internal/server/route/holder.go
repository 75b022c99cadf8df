package route

import (
	"context"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// Holder returns the region that holds a record which has left a table for movedTo, or none if it has since been deleted.
func (r *Router) Holder(ctx context.Context, left record.Table, id, movedTo string) (string, error) {
	region, _, err := r.follow(ctx, &pb.LocateCall{From: left.Region, Region: movedTo, Type: left.Type, Id: id}, "")
	return region, err
}
