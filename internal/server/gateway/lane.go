package gateway

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/grouplog/grouplog/internal/base/longlock"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/internal/server/route"
	"github.com/grouplog/grouplog/proto/pb"
)

// lane is one round's business with one shard, so that a shard without a leader holds up no other.
type lane struct {
	*session
	shard replica.ShardID
	// writes says that it has uploads, and local that it has tables which this node holds. Neither changes once the round has begun.
	writes, local bool
	uploadBytes   atomic.Int64 // so far

	mu          sync.Mutex
	submissions []*pb.Submission // that lack receipts
	queue       []queued         // one for each
	gathering   *time.Timer      // nil unless a goroutine will take what is queued

	committing longlock.Mutex // held while the queue is being emptied
	preparing  longlock.Once

	// These are written under one of those two, and read once the lane is prepared.
	applied uint64 // a Raft index that holds the uploads
	err     error  // why the tables cannot be answered
	current bool   // this node's replica has all that they need
}

// holdSlot leaves out a shard that has no leader. Its requests queue for no work, and must not keep other shards' out.
func (l *lane) holdSlot(ctx context.Context) (release func(), err error) {
	if _, led := l.host.Leader(l.shard); !led {
		return func() {}, nil
	}
	return l.ticket.HoldSlot(ctx)
}

// prepare commits the lane's uploads and makes this node's replica current, or waits for the goroutine that is doing so.
// An upload that commits after the request arrived is as good as a barrier.
func (l *lane) prepare(ctx context.Context, barrier replica.PendingBarrier) {
	l.preparing.Do(func() {
		l.commitAll(ctx)
		if l.err != nil || !l.local {
			return
		}
		err := l.catchUp(ctx, barrier)
		l.current = err == nil
		if err != nil && !errors.Is(err, replica.ErrNotHeld) { // then a peer will answer
			l.err = wire.Refuse(wire.CodeUnavailable, "this node cannot confirm that its copy of the region is current: %v", err)
		}
	})
}

func (l *lane) catchUp(ctx context.Context, barrier replica.PendingBarrier) error {
	release, err := l.holdSlot(ctx)
	if err != nil {
		return err
	}
	defer release()
	ctx, cancel := context.WithTimeout(ctx, route.Timeout)
	defer cancel()
	if l.writes {
		return l.host.WaitApplied(ctx, l.shard, l.applied)
	}
	return barrier.Wait(ctx, l.shard)
}
