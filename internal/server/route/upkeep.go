package route

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/proto/pb"
)

const (
	upkeepPeriod  = time.Second
	movesAtOnce   = 16
	resumeTimeout = 20 * time.Second
	// New records are settled once in so many periods, in all shards at once, so that they share one commit in the meta shard.
	settlePeriods = 10
)

// Run does the work that no request waits for in the shards that this node leads, until ctx ends: it ends the moves that a crash,
// a restore or an absent target has interrupted, reserves revisions, and converts the first release's receipts.
func (r *Router) Run(ctx context.Context) {
	var shards sync.WaitGroup
	defer shards.Wait()
	var busy sync.Map
	converted, led := map[*Local]bool{}, map[replica.ShardID]*Local{}
	periods := 0
	loops.Every(ctx, upkeepPeriod, nil, func(ctx context.Context) {
		periods++
		for _, id := range r.Shards() {
			leading := r.host.Leading(id)
			if local := led[id]; local != nil && !leading {
				local.Resign()
				delete(led, id)
			}
			if local := led[id]; local != nil && !local.reserving.Load() {
				if reserve := local.ReserveAhead(periods%settlePeriods == 0); reserve != nil {
					local.reserving.Store(true)
					shards.Go(func() {
						defer local.reserving.Store(false)
						_ = reserve(ctx) // whoever needs a revision sooner than the next try will reserve it, and hear why not
					})
				}
			}
			if _, working := busy.Load(id); working || !leading {
				continue
			}
			local, moves, err := r.movesOf(id)
			if err == nil && !converted[local] {
				var left bool
				left, err = local.HasUnconvertedReceipts()
				converted[local] = !left && err == nil
			}
			if err != nil {
				slog.Warn("cannot read a shard's unfinished moves, and will try again", "shard", id, "cause", err)
				continue
			}
			if led[id] == nil {
				led[id] = local
				local.floorDue.Store(true)
			}
			if convert := !converted[local]; convert || len(moves) > 0 || local.floorDue.Load() {
				busy.Store(id, true)
				shards.Go(func() {
					defer busy.Delete(id)
					r.keepUp(ctx, local, moves, convert)
				})
			}
		}
	})
}

func (r *Router) movesOf(id replica.ShardID) (*Local, []*pb.Move, error) {
	local, err := r.Local(id)
	if err != nil {
		return nil, nil, err
	}
	moves, err := local.Moves()
	return local, moves, err
}

func (r *Router) keepUp(ctx context.Context, local *Local, moves []*pb.Move, convert bool) {
	bounded, cancel := context.WithTimeout(ctx, resumeTimeout)
	defer cancel()
	var work errgroup.Group
	work.SetLimit(movesAtOnce)
	for _, m := range moves {
		work.Go(func() error {
			_, err := r.Carry(bounded, local, m)
			return err
		})
	}
	work.Go(func() error { return r.catchUpFloor(bounded, local) })
	if convert {
		work.Go(func() error {
			return local.Do(bounded, decide.Job{Alone: true, Decide: (*decide.Batch).ConvertReceipts})
		})
	}
	err := work.Wait()
	if err != nil && ctx.Err() == nil {
		slog.Warn("could not end a move, raise the floor or convert receipts, and will try again", "shard", local.ID(), "cause", err)
	}
}
