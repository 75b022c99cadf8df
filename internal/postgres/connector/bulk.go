package connector

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/postgres/source"
	"github.com/grouplog/grouplog/internal/postgres/stream"
)

// Large transactions and copies are *bulk*, and small transactions overtake them. That is sound since a row is always published as it is now.
// Bulk goes a page at a time, and only so many pages are under way as the cluster takes in a moment: each region's uploads keep their order,
// so a dispatch waits for all that have left. See journal/postgres-bulk.md.

const (
	// bulkLimit is the memory for the keys of large transactions, both in the stream and in the lane: together about two million.
	bulkLimit = 32 << 20
	// bulkDelay is how long a page should take until it is settled.
	bulkDelay = 600 * time.Millisecond
	// The window leaves some flights to the small transactions.
	leastWindow, firstWindow, widestWindow = 2, 4, maxFlights * 3 / 4
)

type bulkLane struct {
	parts        []*stream.Changes // the first stays until it has been flushed
	size         int               // of those
	sent, window int               // the pages that are under way, and that may be
	shipped      int               // publisher.shipped when the last page had ended
	latest, goal stream.LSN        // where the last part has committed, and had when the catalog was found changed
	copied       int               // rows, since a copy last gave a part its turn

	queued   []map[stream.Key]struct{} // by watch, the keys of the parts that have not been begun
	absorbed []uint32                  // the transactions that count on those
}

// add leaves out the keys that wait already, since their rows will be read as they are then.
// So however often the same rows are updated, the lane falls behind by one update at most.
func (l *bulkLane) add(part *stream.Changes) {
	if l.queued == nil {
		l.queued = make([]map[stream.Key]struct{}, len(part.Touched))
		for i := range l.queued {
			l.queued[i] = map[stream.Key]struct{}{}
		}
	}
	size := part.Size
	for i, queued := range l.queued {
		part.Touched[i].Keys = slices.Clone(slices.DeleteFunc(part.Touched[i].Keys, func(key stream.Key) bool {
			_, waits := queued[key]
			if waits {
				part.Size -= key.Size()
			}
			queued[key] = struct{}{}
			return waits
		}))
	}
	if part.Size < size {
		l.absorbed = append(l.absorbed, part.Transactions...)
	}
	l.parts, l.size, l.latest = append(l.parts, part), l.size+part.Size, max(l.latest, part.First)
}

// begin returns the first part, with every transaction that must be visible before its rows are read.
func (l *bulkLane) begin() *stream.Changes {
	part := l.parts[0]
	for i, queued := range l.queued {
		for _, key := range part.Touched[i].Keys {
			delete(queued, key)
		}
	}
	part.Transactions, l.absorbed = append(part.Transactions, l.absorbed...), nil
	return part
}

// end takes out the first part.
func (l *bulkLane) end() {
	l.parts[0], l.parts, l.size = nil, l.parts[1:], l.size-l.parts[0].Size
	if len(l.parts) == 0 {
		l.queued = nil // a map keeps the memory that it has had
	}
}

// checkPlanAfterBulk is checkPlan that first lets the slot pass the bulk in hand. The next session would start that again,
// and so never end it while a table is reloaded every few seconds. Reads check the plan's names themselves.
func (f *follower) checkPlanAfterBulk(ctx context.Context) error {
	outdated := f.checkPlan(ctx)
	if !errors.Is(outdated, source.ErrOutdated) {
		return outdated
	}
	f.bulk.goal = cmp.Or(f.bulk.goal, f.bulk.latest)
	var passed bool
	const query = "SELECT confirmed_flush_lsn > $1::text::pg_lsn FROM pg_replication_slots WHERE slot_name = " + slotName
	if err := f.conn.QueryRow(ctx, query, f.bulk.goal.String()).Scan(&passed); err != nil || !passed {
		return err
	}
	return outdated
}

// publishPart publishes the first part of the large transactions, if there is one.
func (f *follower) publishPart(ctx context.Context) error {
	if len(f.bulk.parts) == 0 {
		return nil
	}
	part := f.bulk.begin()
	if err := f.publishChanges(ctx, part, func([]source.Ref) error { return f.endPage(ctx) }); err != nil {
		return err
	}
	f.bulk.end()
	if err := f.confirmOnceSettled(ctx, part); err != nil {
		return err
	}
	return f.endPage(ctx)
}

// endPage sends the bulk that has been published so far, and serves the small transactions until there is room for more.
func (f *follower) endPage(ctx context.Context) error {
	if err := f.flush(ctx); err != nil {
		return err
	}
	if l, began := &f.bulk, time.Now(); f.shipped != l.shipped {
		l.sent++
		f.afterFlights(func() {
			if time.Since(began) > bulkDelay {
				l.window = max(l.window-1, leastWindow)
			} else if l.sent >= l.window {
				l.window = min(l.window+1, widestWindow)
			}
			l.sent--
		})
	}
	ping := time.NewTicker(pingPeriod)
	defer ping.Stop()
	err := f.keepUp(ctx)
	for err == nil && f.bulk.sent >= f.bulk.window {
		ready, spaced := f.nextTake()
		select {
		case <-spaced:
		case <-ready:
			err = f.take(ctx)
		case <-f.landed():
			err = f.settle(ctx)
		case <-ping.C:
			err = f.conn.Ping(ctx) // an idle session would lose the lock
		}
	}
	f.bulk.shipped = f.shipped
	return err
}

// paged makes bulk of the pages of a copy. Large transactions take turns with it, by rows: a small table that is reloaded
// every few seconds would never be done, if each of its few rows' pages had to wait for a part.
func (f *follower) paged(ctx context.Context, publish func(context.Context, []source.Ref) error) func([]source.Ref) error {
	return func(refs []source.Ref) error {
		if err := publish(ctx, refs); err != nil {
			return err
		}
		if err := f.endPage(ctx); err != nil {
			return err
		}
		f.bulk.copied += len(refs)
		if f.bulk.copied < source.PageRows {
			return nil
		}
		f.bulk.copied -= source.PageRows
		return f.publishPart(ctx)
	}
}
