package retention

import (
	"context"
	"errors"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/internal/server/regroup"
	"github.com/grouplog/grouplog/internal/server/route"
)

// sweptRow holds the time of a shard's last sweep of ids.
const sweptRow = "ids-swept"

// sweepIDs has deleted records' ids taken out of the rows that outlive them. A sweep reads all of a shard's ids, so it runs only
// as often as it takes for them to leave with the log.
func (s *Service) sweepIDs(ctx context.Context) {
	looked := clock.Now()
	s.every(ctx, reviewPeriod, "could not sweep the ids of deleted records, and will try again", func(policy Policy) error {
		if clock.Since(looked) < min(auditPeriod, policy.EraseWithin/8) {
			return nil
		}
		looked = clock.Now()
		return s.eachLed(func(_ replica.ShardID, local *route.Local) error {
			if err := errors.Join(s.departuresOf(local).renew(ctx), s.reviewsOf(local).renew(ctx), regroup.HashOrders(ctx, local)); err != nil {
				return err
			}
			var swept timestamppb.Timestamp
			if _, err := local.Row(sweptRow, &swept); err != nil || clock.Since(swept.AsTime()).Abs() < policy.MaxAge/2 {
				return err
			}
			began := timestamppb.New(clock.Now())
			if err := s.router.SweepIDs(ctx, local); err != nil {
				return err
			}
			return local.Do(ctx, decide.Job{Decide: func(b *decide.Batch) error {
				b.Entry.SetRow(sweptRow, began)
				return nil
			}})
		})
	})
}

func (s *Service) noteOldDeletes(ctx context.Context) {
	s.every(ctx, reviewPeriod, "could not read the deletes and moves from before the upgrade, and will try again", func(Policy) error {
		if !s.cluster.HasOldDeletes() {
			return nil
		}
		return s.eachLed(func(_ replica.ShardID, local *route.Local) error {
			return errors.Join(s.router.NoteOldDeletes(ctx, local), s.router.NoteOldArrivals(ctx, local))
		})
	})
}
