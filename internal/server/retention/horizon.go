package retention

import (
	"cmp"
	"context"
	"io"
	"time"

	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/internal/server/route"
	"github.com/grouplog/grouplog/proto/pb"
)

var errNoMajority = wire.Refuse(wire.CodeUnavailable, "a shard's leader cannot reach a majority")

func (s *Service) moveHorizon(ctx context.Context, local *route.Local, call *pb.TrimCall, purge bool) (*pb.TrimReply, error) {
	// The policy always has a size limit, and comes round again. The operator is told that the trim is done, which a leader that
	// has been deposed or cut off cannot know from its own log.
	if call.KeepBytes == 0 {
		catchUp, cancel := context.WithTimeout(ctx, route.Timeout)
		defer cancel()
		if err := s.host.Barrier(catchUp, replica.ShardID(local.ID())); err != nil {
			return nil, errNoMajority
		}
	}
	counters := local.Counters()
	held := func(record.Position, time.Duration) bool { return false }
	if s.Holds != nil {
		var err error
		held, err = s.Holds(ctx, local)
		if err != nil {
			return nil, err
		}
	}
	horizon, future := counters.Horizon, s.cluster.Now().Add(cluster.ClockTolerance).UnixMilli()
	err := local.History(counters.Horizon, counters.Position, func(position record.Position, h *pb.History) error {
		overdue := max(time.UnixMilli(call.BeforeMs).Sub(time.UnixMilli(h.TimeMs)), 0)
		switch {
		case call.KeepBytes > 0 && counters.LogBytes-h.LogBytes >= call.KeepBytes,
			(call.All || h.TimeMs <= call.BeforeMs) && !held(position, overdue):
			horizon = position
		case h.TimeMs <= future:
			return io.EOF
		}
		// A stamp in the future says nothing of an entry's age. It is at least as old as any later one, and goes with that.
		return nil
	})
	if err != nil || horizon == counters.Horizon && (!purge || horizon == 0) {
		return &pb.TrimReply{Horizon: uint64(horizon)}, err
	}
	passed, departed, reviewed := store.Trimmed{}, s.departuresOf(local), s.reviewsOf(local)
	if call.KeepBytes == 0 { // the policy trims every few seconds, so it leaves the earlier copies to sweepIDs
		if err := cmp.Or(departed.renew(ctx), reviewed.renew(ctx)); err != nil {
			return nil, err
		}
	}
	err = local.History(counters.Horizon, horizon, func(_ record.Position, h *pb.History) error {
		passed.Add(h)
		return cmp.Or(departed.add(ctx, h), reviewed.add(ctx, h))
	})
	if err == nil {
		err = cmp.Or(departed.flush(ctx), reviewed.flush(ctx))
	}
	if err == nil {
		err = commit(ctx, local, func(b *decide.Batch) error {
			err := b.Entry.Trim(horizon, passed)
			if purge {
				b.Entry.Purge()
			}
			return err
		})
	}
	return &pb.TrimReply{Horizon: uint64(horizon)}, err
}

// reportTrim has the replicas that have missed a trim hand out no log until they have carried it out.
func reportTrim(ctx context.Context, local *route.Local, trim *pb.TrimReply) (*pb.TrimReply, error) {
	if trim.Horizon == 0 {
		return trim, nil
	}
	return trim, commit(ctx, local, func(b *decide.Batch) error { return b.Entry.ReportTrim(record.Position(trim.Horizon)) })
}

// commit gives up waiting in the end, since a leader that is cut off never learns what became of its entry.
func commit(ctx context.Context, local *route.Local, write func(*decide.Batch) error) error {
	done := make(chan error, 1)
	go func() { done <- local.Do(ctx, decide.Job{Alone: true, Decide: write}) }()
	select {
	case err := <-done:
		return err
	case <-time.After(catchUpTimeout):
		return errNoMajority
	}
}
