package route

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/grouplog/grouplog/internal/base/longlock"
	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/replication/peer"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/proto/pb"
)

// A replica that has missed an arrival may be all that survives of its shard, and then the copy in the source's history is the record's
// last. A trim must not wait for that replica, or removed values would stay. So it keeps the record as its new region has it now,
// and that copy is renewed or dropped by each operator's trim, and as often as erasure needs.

const (
	// CopiesBytes is about how much of those copies is read or committed at once.
	CopiesBytes = 1 << 20
	// replicasPatience is enough for a replica that is only a round trip behind. To take it for absent costs some copies.
	replicasPatience = 250 * time.Millisecond
	copiesAtOnce     = 8
)

// answerCaughtUp reports whether every replica has stored what this leader has committed.
func (r *Router) answerCaughtUp(ctx context.Context, local *Local, _ *emptypb.Empty) (*wrapperspb.BoolValue, error) {
	shard := replica.ShardID(local.ID())
	if err := r.host.Barrier(ctx, shard); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, replicasPatience)
	defer cancel()
	wanted, _ := r.host.Stored(shard, nil)
	behind := func(id peer.NodeID) bool {
		_, stored := r.host.Stored(shard, []peer.NodeID{id})
		return stored < max(wanted, 1)
	}
	for slices.ContainsFunc(r.cluster.View().Holders(shard), behind) {
		if !loops.Sleep(ctx, storedPoll) {
			return wrapperspb.Bool(false), nil
		}
	}
	return wrapperspb.Bool(true), nil
}

func decideCopy(ctx context.Context, local *Local, call *pb.LocateCall) (a *pb.Arrival, err error) {
	err = local.Do(ctx, decide.Job{Region: call.Region, Alone: true, Decide: func(b *decide.Batch) (err error) {
		a, err = b.CopyArrived(call)
		return err
	}})
	return a, err
}

// Copier makes those copies for one trim.
type Copier struct {
	router *Router
	behind sync.Map // the shards that have been waited for in vain
}

// NewCopier returns one.
func (r *Router) NewCopier() *Copier { return &Copier{router: r} }

// AtRisk returns the first of some departed records, up to about CopiesBytes. Each has a present copy if a replica of its shard may
// lack it, and else none. A copy stays as it is while its record cannot be reached.
func (c *Copier) AtRisk(ctx context.Context, departed []store.KeptDeparture) []store.KeptDeparture {
	r, caughtUp := c.router, c.CaughtUp(ctx)
	renew := func(m *pb.Move) (*pb.Arrival, error) {
		if safe, err := caughtUp(m.Target); safe || err != nil {
			return nil, err
		}
		holder, _, err := r.follow(ctx, &pb.LocateCall{From: m.Submission.Upload.Region, Region: m.Target, Type: m.Type, Id: m.Id}, "")
		if holder == nil {
			return nil, err
		}
		return r.moves.copy.Call(ctx, r.ShardOf(holder.Region), holder)
	}
	var asking errgroup.Group
	asking.SetLimit(copiesAtOnce)
	var size atomic.Int64
	copies, begun := slices.Clone(departed), 0
	for ; begun < len(copies) && size.Load() < CopiesBytes; begun++ {
		k := &copies[begun]
		asking.Go(func() error {
			if now, err := renew(k.Copy.Move); err == nil {
				k.Copy = now
			}
			size.Add(int64(proto.Size(k.Copy)))
			return nil
		})
	}
	_ = asking.Wait() // none fails
	return copies[:begun]
}

// CaughtUp returns a function that reports whether all replicas of a region have what was committed before this call. It asks each shard once.
func (c *Copier) CaughtUp(ctx context.Context) func(region string) (bool, error) {
	caughtUp := map[replica.ShardID]func() (bool, error){}
	for _, shard := range c.router.Shards() {
		var asked longlock.Once
		var answer *wrapperspb.BoolValue
		var err error
		caughtUp[shard] = func() (bool, error) {
			if _, behind := c.behind.Load(shard); behind {
				return false, nil
			}
			asked.Do(func() { answer, err = c.router.moves.caughtUp.Call(ctx, shard, new(emptypb.Empty)) })
			if err == nil && !answer.Value {
				c.behind.Store(shard, true)
			}
			return answer.GetValue(), err
		}
	}
	return func(region string) (bool, error) { return caughtUp[c.router.ShardOf(region)]() }
}
