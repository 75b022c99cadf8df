package office

import (
	"cmp"
	"context"
	"slices"

	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/internal/server/route"
	"github.com/grouplog/grouplog/proto/pb"
)

// This file gives the feed's changes their revisions. decide/revisions.go explains why a new record's is not in the history.

// pendingChange is a change whose revision so far counts from its record's first.
type pendingChange struct {
	index int
	since record.Position
}

// number gives the last change the revision that the history has for it.
func (f *shardFeed) number(call store.Call, u record.Update, note *pb.History_Record) {
	last := len(f.Changes) - 1
	revision, since := call.RevisionOf(u, note)
	f.Changes[last].Revision = revision
	if since != 0 {
		f.pending = append(f.pending, pendingChange{last, since})
	}
}

var errUnsettled = wire.Refuse(wire.CodeUnavailable, "a new record's revision has not been settled yet")

// settle completes the revisions of the pending changes. await gets the replica the settlements through a position.
func (f *shardFeed) settle(shard *store.Shard, await func(record.Position) error) error {
	if len(f.pending) == 0 {
		return nil
	}
	slices.SortFunc(f.pending, func(a, b pendingChange) int { return cmp.Compare(a.since, b.since) })
	first, last := f.pending[0].since, f.pending[len(f.pending)-1].since
	found, complete, err := shard.Settlements(first, last)
	if err == nil && !complete {
		if err := await(last); err != nil {
			return err
		}
		found, complete, err = shard.Settlements(first, last)
	}
	if err != nil || !complete {
		return cmp.Or[error](err, errUnsettled)
	}
	for _, p := range f.pending {
		for found[0].Through < uint64(p.since) {
			found = found[1:]
		}
		f.Changes[p.index].Revision += found[0].Revision
	}
	return nil
}

// awaitSettlement has a shard's leader settle the records that were created through a position, and waits until this node has that.
func (s *Server) awaitSettlement(ctx context.Context, local *route.Local, through record.Position) error {
	if _, err := s.settleNew(ctx, replica.ShardID(local.ID()), through); err != nil {
		return err
	}
	return s.catchUp(ctx, local)
}

func decideSettlement(ctx context.Context, local *route.Local, through record.Position) (struct{}, error) {
	return struct{}{}, local.Settle(ctx, through)
}
