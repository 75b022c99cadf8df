package route

import (
	"context"
	"slices"

	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// A restore undoes moves, so an edit may come by redirects that the cluster has never had, to another record with its id.

// checkFollowed sends back the edits whose origin no longer leads to the region that they have followed their records to.
func (r *Router) checkFollowed(ctx context.Context, local *Local, uploads []*decide.Upload) error {
	for _, u := range uploads {
		unvouched, err := u.Unvouched(local.Shard)
		if err != nil {
			return err
		}
		for origin, ids := range unvouched {
			for ids := range slices.Chunk(ids, idsAtOnce) {
				lost, err := r.notLeadingTo(ctx, origin, ids, u.Upload.Region)
				if err != nil {
					return err
				}
				u.SendBack(origin, lost)
			}
		}
	}
	return nil
}

// notLeadingTo returns the ids whose trails from a table end before they come to a region.
func (r *Router) notLeadingTo(ctx context.Context, origin record.Table, ids []string, region string) (lost []string, _ error) {
	trails := map[hop][]string{{to: origin.Region}: ids}
	for range maxHops {
		next := map[hop][]string{}
		for step, ids := range trails {
			reply, err := r.moves.redirects.Call(ctx, r.ShardOf(step.to), &pb.RedirectsCall{From: step.from, Region: step.to, Type: origin.Type, Ids: ids})
			if err != nil {
				return nil, err
			}
			for _, id := range ids {
				if to := reply.MovedTo[id]; to == "" {
					lost = append(lost, id)
				} else if to != region {
					next[hop{step.to, to}] = append(next[hop{step.to, to}], id)
				}
			}
		}
		trails = next
	}
	return lost, nil
}
