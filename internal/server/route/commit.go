package route

import (
	"context"

	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/proto/pb"
)

// Commit is Upload for an operation that already runs on the shard's leader, and has had Leader.Decode decode the uploads.
// A decider sees only its own shard, so the steps around it do what involves others.
func (r *Router) Commit(ctx context.Context, local *Local, uploads []*decide.Upload, decide decide.Decide) ([]*pb.Receipt, error) {
	// These may wait for long, so they come before the records are read ahead and hold memory.
	ended, err := r.carried.admit(ctx, local, uploads[0])
	if err != nil {
		return nil, err
	}
	defer ended()
	err = runSteps(ctx, local, uploads, r.checkSpace, r.holdForOldDeletes, r.markFamiliar, r.referFor, r.referBeforeListing, r.awaitBackup)
	if err != nil {
		return nil, err
	}
	receipts, err := local.CommitAfter(ctx, uploads, decide, func() error {
		return runSteps(ctx, local, uploads, r.freeIDs, r.checkFollowed)
	})
	if err == nil {
		err = r.referForUnwritten(ctx, local, uploads)
	}
	if err != nil {
		return nil, err
	}
	return r.finishMoves(ctx, local, uploads, decide, receipts)
}

// step prepares uploads to be decided. If it fails, none of them is.
type step func(ctx context.Context, local *Local, uploads []*decide.Upload) error

func runSteps(ctx context.Context, local *Local, uploads []*decide.Upload, steps ...step) error {
	for _, step := range steps {
		if err := step(ctx, local, uploads); err != nil {
			return err
		}
	}
	return nil
}

// checkSpace refuses early what the decider would, so that the other steps write nothing for it. It alone looks at a move's target.
func (r *Router) checkSpace(_ context.Context, local *Local, uploads []*decide.Upload) error {
	for _, u := range uploads {
		if !u.IsMove() {
			continue
		}
		// Before it locks its record: a move that has begun must end.
		if err := r.cluster.CheckSpace(r.ShardOf(u.MoveTarget())); err != nil {
			return err
		}
	}
	if !decide.Adds(uploads) {
		return nil
	}
	return local.CheckSpace()
}
