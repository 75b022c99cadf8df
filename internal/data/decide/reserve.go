package decide

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// This file says when a shard reserves revisions. revisions.go says what for.

const (
	// A range has at least minRange revisions, and enough for rangePeriods calls of ReserveAhead at the shard's last rate.
	minRange     = 4096
	rangePeriods = 4
	// Past this many pending records, freeing their memory is worth an entry.
	manyPending = 4096
)

// errNoRange sends a job back to its caller, who makes a reservation for it while the shard's other jobs go on.
var errNoRange = errors.New("the job needs a new range of revisions")

// Reserve returns the last of count revisions that are above a given one, and above all that any call had returned before this began.
type Reserve func(ctx context.Context, above, count uint64) (last uint64, err error)

// reserveLocally returns a Reserve for shards that belong to no cluster.
func reserveLocally() Reserve {
	var mu sync.Mutex
	var floor uint64
	return func(_ context.Context, above, count uint64) (uint64, error) {
		mu.Lock()
		defer mu.Unlock()
		floor = max(floor, above) + count
		return floor, nil
	}
}

// revisionRange is what one reservation gives. The zero value is none.
type revisionRange struct {
	first, last uint64
	askedAt     record.Position // the shard had committed this much before
}

// demand is what ReserveAhead goes by.
type demand struct {
	ahead   revisionRange // that no entry has taken yet
	left    uint64        // revisions, of those that entries have taken
	pending int           // records
	// The calls since ReserveAhead last looked, and in the period before.
	calls, lastCalls uint64
}

func (m *demand) rangeSize() uint64 { return max(minRange, rangePeriods*m.lastCalls) }

// note takes in a batch that has committed.
func (m *demand) note(b *Batch, taken revisionRange) {
	d := &b.revisions
	m.calls, m.left = m.calls+b.calls(), d.limit-min(d.limit, b.revision())
	m.pending = len(d.pending) + len(d.changed) + int(min(d.unlisted.steps, 1))
	if m.ahead == taken {
		m.ahead = revisionRange{}
	}
}

// reserve gets a range that settles the records created so far, or through a position that is known to have committed.
func (d *Decider) reserve(ctx context.Context, committed record.Position, count uint64) (revisionRange, error) {
	askedAt := max(committed, d.shard.Counters().Position)
	row, err := d.shard.Revisions()
	if err != nil {
		return revisionRange{}, err
	}
	d.mu.Lock()
	count = max(count, d.demand.rangeSize()) + row.Steps
	d.mu.Unlock()
	last, err := d.leader.Reserve(ctx, uint64(askedAt)+row.Offset, count)
	if err != nil {
		return revisionRange{}, wire.Refuse(wire.CodeUnavailable, "a new record's revision cannot be settled: %v", err)
	}
	return revisionRange{last - count + 1, last, askedAt}, nil
}

// ownRevisions is Job.Revisions for uploads. Weeks of edits nearly always delete some record that they have created, which is then still pending.
func ownRevisions(uploads []*Upload) (edits uint64) {
	var deleted map[recordName]bool
	needed := false
	for _, u := range slices.Backward(uploads) {
		edits += uint64(len(u.edits))
		for i, e := range slices.Backward(u.edits) {
			switch {
			case u.rejections[i] != nil:
			case e.Op == pb.Edit_DELETE:
				put(&deleted, nameOf(e), true)
			case e.Op == pb.Edit_PUT && !u.prepared[i].found():
				needed = needed || deleted[nameOf(e)]
			}
		}
	}
	if !needed {
		return 0
	}
	return edits
}

// holdRange sees to it that the next entry takes a range which settles the records created through a committed position.
func (d *Decider) holdRange(ctx context.Context, committed record.Position) error {
	d.mu.Lock()
	held := d.demand.ahead
	d.mu.Unlock()
	if held.askedAt >= committed {
		return nil
	}
	reserved, err := d.reserve(ctx, committed, 0)
	d.mu.Lock()
	defer d.mu.Unlock()
	if reserved.askedAt > d.demand.ahead.askedAt {
		d.demand.ahead = reserved
	}
	return err
}

// Settle returns once the records that were created through a committed position have their revisions.
func (d *Decider) Settle(ctx context.Context, committed record.Position) error {
	if err := d.holdRange(ctx, committed); err != nil {
		return err
	}
	return d.Do(ctx, Job{Decide: func(*Batch) error { return nil }})
}

// ReserveAhead is to be called at regular times while this node leads. It returns work that spares later deletes a wait, or nil.
// Few pending records are worth no reservation of their own, so they count only if settle is set.
func (d *Decider) ReserveAhead(settle bool) func(context.Context) error {
	position := d.shard.Counters().Position
	d.mu.Lock()
	defer d.mu.Unlock()
	m := &d.demand
	m.calls, m.lastCalls = 0, m.calls
	switch {
	case !d.revisions.loaded && m.ahead.askedAt < position: // a new leader, whose first delete would wait if any record is pending
		return func(ctx context.Context) error { return d.holdRange(ctx, position) }
	case m.pending > manyPending:
		return func(ctx context.Context) error { return d.Settle(ctx, position) }
	case m.ahead.askedAt < position && (settle && m.pending > 0 || m.lastCalls > 0 && m.left < m.rangeSize()/2):
		return func(ctx context.Context) error { return d.holdRange(ctx, position) }
	}
	return nil
}

// Resign frees what the decider knows of pending records. Call it when another node has taken the shard over.
func (d *Decider) Resign() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.revisions, d.demand = revisions{}, demand{}
}
