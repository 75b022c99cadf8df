package retention

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/server/route"
	"github.com/grouplog/grouplog/proto/pb"
)

// A replica that has missed a review's edit may be all that survives of its shard, and then only the history of the list's shard can
// list the item again. A trim must erase its values, so it keeps a trace by which a recovery names the record.

const tracesAtOnce = 1000

// reviews keeps those traces for one trim.
type reviews struct {
	*Service
	local   *route.Local
	copier  *route.Copier
	waiting []*pb.Reviewed
}

func (s *Service) reviewsOf(local *route.Local) *reviews {
	return &reviews{Service: s, local: local, copier: s.router.NewCopier()}
}

// add takes in an entry that is about to be trimmed. Call flush after the last.
func (r *reviews) add(ctx context.Context, h *pb.History) error {
	if len(h.Reviewed) == 0 {
		return nil
	}
	item := new(pb.Reviewed)
	if err := proto.Unmarshal(h.Reviewed, item); err != nil {
		return err
	}
	r.waiting = append(r.waiting, store.TraceOf(item))
	if len(r.waiting) < tracesAtOnce {
		return nil
	}
	return r.flush(ctx)
}

func (r *reviews) flush(ctx context.Context) error {
	page := r.waiting
	r.waiting = nil
	return r.writeIf(ctx, false, page, (*store.Entry).KeepReview)
}

// renew drops the traces of the reviews that every replica now has.
func (r *reviews) renew(ctx context.Context) error {
	for after := (*pb.Reviewed)(nil); ; {
		page, err := r.local.KeptReviews(after, tracesAtOnce)
		if len(page) == 0 || err != nil {
			return err
		}
		after = page[len(page)-1]
		if err := r.writeIf(ctx, true, page, (*store.Entry).DropReview); err != nil {
			return err
		}
	}
}

// writeIf commits a write for each trace whose record's shard has all its replicas caught up, or for each other.
func (r *reviews) writeIf(ctx context.Context, wanted bool, page []*pb.Reviewed, write func(*store.Entry, *pb.Reviewed)) error {
	caughtUp := r.copier.CaughtUp(ctx)
	page = slices.DeleteFunc(page, func(trace *pb.Reviewed) bool {
		safe, _ := caughtUp(trace.Claim.Region) // it is not if that is unknown
		return safe != wanted
	})
	if len(page) == 0 {
		return nil
	}
	return commit(ctx, r.local, func(b *decide.Batch) error {
		for _, trace := range page {
			write(b.Entry, trace)
		}
		return nil
	})
}
