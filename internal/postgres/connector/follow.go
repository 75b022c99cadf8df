package connector

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/postgres/source"
	"github.com/grouplog/grouplog/internal/postgres/stream"
)

// batchSpacing lets commits that come close together share a batch.
const batchSpacing = 20 * time.Millisecond

// markStream gives a position past every commit that can be seen. A commit of its own has the WAL flushed that far.
const markStream = "SELECT pg_logical_emit_message(true, 'grouplog', '')::text"

// follower is a session with its stream. One goroutine at a time uses it, and with it the session's connection.
type follower struct {
	*session
	changes     *stream.Stream
	takeover    takeover
	bulk        bulkLane
	lastTake    time.Time
	taken       stream.LSN          // how far the stream has been published
	unpublished int                 // of the Changes that have been taken
	turns       int                 // the steps that copies have taken
	progressed  bool                // see saveProgress
	writers     map[string][]string // see lookAtWriters
	mended      time.Time           // when the plan's troubles were last looked into
	unread      stream.LSN          // see lookAtSlot
}

// follow opens the stream for as long as work takes, and ends the work if the stream fails or the cluster is restored.
func (s *session) follow(ctx context.Context, work func(*follower, context.Context) error) error {
	if err := s.freeSlot(ctx); err != nil {
		return err
	}
	options := stream.Options{Publication: source.Publication, Limit: source.PageRows, BulkLimit: bulkLimit}
	for _, w := range s.plan.Watches {
		options.Watches = append(options.Watches, w.Watch)
	}
	f := &follower{session: s, bulk: bulkLane{window: firstWindow}, writers: map[string][]string{}, mended: time.Now()}
	if err := f.takeover.begin(ctx, s.conn, s.plan.Depth()); err != nil {
		return err
	}
	var database string
	var requests uint32
	const query = "SELECT " + slotName + ", current_database(), coalesce(to_regclass('grouplog.request')::oid, 0)"
	if err := s.conn.QueryRow(ctx, query).Scan(&options.Slot, &database, &requests); err != nil {
		return err
	}
	options.Inserts = stream.Watch{Relations: []uint32{requests}, Columns: turnColumns}
	if err := s.offerSlotToStandbys(ctx, options.Slot); err != nil {
		return fmt.Errorf("make the replication slot a failover slot: %w", err)
	}
	config, err := s.databaseConfig(source.Settings, ownSettings, s.amended) // the database's timeouts would end it amid every large transaction
	if err != nil {
		return err
	}
	f.changes, err = stream.Open(ctx, &config.Config, options)
	if err != nil {
		return fmt.Errorf("open the replication stream: %w", err)
	}
	done := errors.New("the work is done")
	group, ctx := errgroup.WithContext(ctx)
	defer context.AfterFunc(ctx, func() { s.outlet.stop(nil) })()
	group.Go(func() error { return markUndecodable(f.changes.Run(ctx)) })
	if s.mayDefer {
		group.Go(func() error { return s.giveWay(ctx) })
	}
	group.Go(func() error { return s.watchCluster(ctx, database) })
	group.Go(func() error { return cmp.Or(work(f, ctx), done) })
	if err := group.Wait(); !errors.Is(err, done) {
		return err
	}
	return nil
}

// serve publishes rows and applies requests until something fails.
func (f *follower) serve(ctx context.Context) (err error) {
	f.log.Info("streaming")
	if f.state.Mapping.Answered() != nil {
		applying, stop := context.WithCancel(ctx)
		var requests sync.WaitGroup
		defer requests.Wait()
		defer stop()
		requests.Go(func() { f.applyAndErase(applying) })
		requests.Go(func() { f.expireRequests(applying) })
	}
	if down := f.health.Unavailable; len(down) > 0 {
		f.log.Warn("some shards are unavailable, so their regions' rows wait in grouplog.deferred", "shards", down)
	}
	if err := f.lookAtWriters(ctx); err != nil {
		return err
	}
	f.noteWaits()
	if err := f.planCopies(ctx); err != nil {
		return err
	}
	if err := f.publishDeferred(ctx, nil); err != nil {
		return err
	}
	upkeep, waits := time.NewTicker(pingPeriod), time.NewTicker(lockPeriod)
	defer upkeep.Stop()
	defer waits.Stop()
	now := make(chan struct{})
	close(now)
	for err == nil {
		var step <-chan struct{}
		due := f.nextCopy()
		if due != "" || len(f.bulk.parts) > 0 {
			step = now
		}
		ready, spaced := f.nextTake()
		select {
		case <-spaced:
		case <-ready:
			err = f.take(ctx)
		case <-f.landed():
			err = f.settle(ctx)
		case <-step:
			if due != "" {
				err = f.copyStep(ctx, due)
			}
			if err == nil {
				err = f.publishPart(ctx)
			}
		case <-waits.C:
			err = f.lookAtWaits(ctx)
		case <-upkeep.C:
			err = cmp.Or(f.saveProgress(ctx), f.lookAtSlot(ctx))
			if err == nil {
				err = f.lookAtSchema(ctx)
			}
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return err
}

// nextTake returns one of two channels: the first receives when take is due, and the second when to ask again.
func (f *follower) nextTake() (ready <-chan struct{}, spaced <-chan time.Time) {
	if f.bulk.size >= bulkLimit {
		return nil, nil
	}
	if early := batchSpacing - time.Since(f.lastTake); early > 0 {
		return nil, time.After(early)
	}
	return f.changes.Ready(), nil
}

// keepUp does what is due for the small transactions, without waiting.
func (f *follower) keepUp(ctx context.Context) error {
	for {
		select {
		case <-f.landed():
			if err := f.settle(ctx); err != nil {
				return err
			}
		default:
			if f.bulk.size >= bulkLimit {
				return nil
			}
			return f.take(ctx)
		}
	}
}

// take publishes the small transactions that the stream has told of, and queues the large ones.
func (f *follower) take(ctx context.Context) error {
	taken := f.changes.Take()
	f.lastTake = time.Now()
	f.noteTurns(turnsOf(taken.Inserted))
	for _, part := range taken.Bulk {
		f.noteTaken(part)
		f.bulk.add(part)
	}
	taken.Bulk, taken.Inserted = nil, nil
	f.noteTaken(taken)
	followers := 0
	err := f.publishChanges(ctx, taken, func(page []source.Ref) error {
		followers += len(page)
		if followers > 2*source.PageRows {
			return errManyFollowers
		}
		return nil
	})
	if errors.Is(err, errManyFollowers) { // publishing them again is harmless
		f.bulk.add(taken)
		return f.flush(ctx)
	} else if err != nil {
		return err
	}
	if n := len(f.bulk.parts); n > 0 { // the slot must not pass those
		last := f.bulk.parts[n-1]
		last.Through, taken.Through = max(last.Through, taken.Through), 0
	}
	return f.confirmOnceSettled(ctx, taken)
}

var errManyFollowers = errors.New("a small transaction has moved many related rows")

func (f *follower) noteTaken(changes *stream.Changes) {
	f.unpublished++
	if oldest := f.metrics.oldest.Load(); oldest == 0 || !changes.Oldest.IsZero() && changes.Oldest.UnixMicro() < oldest {
		f.metrics.noteOldest(changes.Oldest)
	}
	f.takeover.covers(changes)
}

// confirmOnceSettled is for changes that have been flushed, as have all before their Through.
func (f *follower) confirmOnceSettled(ctx context.Context, changes *stream.Changes) error {
	through, oldest := changes.Through, changes.Oldest
	if err := f.takeover.pass(ctx, f.conn, through); err != nil {
		return err
	}
	if parts := f.bulk.parts; len(parts) > 0 && (oldest.IsZero() || parts[0].Oldest.Before(oldest)) {
		oldest = parts[0].Oldest
	}
	f.taken = max(f.taken, through)
	f.afterFlights(func() {
		f.changes.Confirm(through)
		f.unpublished--
		if f.unpublished == 0 {
			f.metrics.noteOldest(time.Time{})
		} else if !oldest.IsZero() {
			f.metrics.noteOldest(oldest)
		}
	})
	return nil
}

// unreadSlack is WAL that may be flushed and yet not be streamed, as the start of a record is.
const unreadSlack = 1 << 20

// lookAtSlot measures the WAL that the slot holds. While PostgreSQL is still decoding much of that, no commit tells how late the stream is.
// So the lag counts from when that WAL was seen.
func (f *follower) lookAtSlot(ctx context.Context) error {
	var held float64
	var end stream.LSN
	const query = "SELECT coalesce(pg_current_wal_lsn() - restart_lsn, 0), pg_current_wal_flush_lsn()::text FROM pg_replication_slots WHERE slot_name = " + slotName
	if err := f.conn.QueryRow(ctx, query).Scan(&held, &end); err != nil {
		return err
	}
	f.metrics.heldWAL.Set(held)
	switch {
	case f.taken < f.unread:
	case f.taken+unreadSlack < end:
		f.unread = end - unreadSlack
		f.metrics.oldestUnread.set(time.Now())
	default:
		f.metrics.oldestUnread.set(time.Time{})
	}
	return nil
}

// visible is true once a new snapshot sees these transactions. The stream can be ahead of that, by as long as a commit
// waits for a synchronous standby. It gives the low 32 bits of their ids, which are within 2^31 of the snapshot's.
const visible = `
SELECT bool_and(pg_visible_in_snapshot((next + ((id - next + 2147483648) & 4294967295) - 2147483648)::text::xid8, snapshot))
FROM pg_current_snapshot() snapshot, LATERAL (SELECT pg_snapshot_xmax(snapshot)::text::int8) n(next), unnest($1::int8[]) id`

// publishChanges flushes every row that the changes may have touched. Types that may have changed whole are only noted.
// It calls before with each page of related rows.
func (f *follower) publishChanges(ctx context.Context, changes *stream.Changes, before func([]source.Ref) error) error {
	if len(changes.Transactions) == 0 {
		return f.vouch(ctx)
	}
	if err := f.await(ctx, "waiting for a commit to become visible, as it does for a synchronous standby", visible, changes.Transactions); err != nil {
		return err
	}
	f.uncounted = true
	var rows, verdicts []source.Ref
	var whole []string
	for i, watch := range f.plan.Watches {
		touched := changes.Touched[i]
		switch {
		case touched.All:
			whole = append(whole, watch.Types(f.plan)...)
		case watch.Type != nil && watch.Type.Name == request.VerdictType:
			verdicts = watch.Refs(touched.Keys)
		default:
			rows = append(rows, watch.Refs(touched.Keys)...)
		}
	}
	if err := f.publish(ctx, rows); err != nil {
		return err
	}
	replayed := f.takeover.covers(changes)
	follow := func(ctx context.Context, page []source.Ref) error {
		if err := before(page); err != nil {
			return err
		} else if replayed {
			return f.publish(ctx, page)
		}
		return f.publishMoved(ctx, page)
	}
	for i, watch := range f.plan.Watches {
		for _, followers := range watch.Followers {
			if err := f.publishFollowers(ctx, &followers, followers.Parents(changes.Touched[i].Keys), follow); err != nil {
				return err
			}
		}
	}
	if err := f.markOutdated(ctx, whole); err != nil {
		return err
	}
	if f.state.Copied[request.VerdictType] == "" && f.copies[request.VerdictType] == nil { // they are copied last, once no record is left over from before a restore
		verdicts = nil
	}
	if err := f.publish(ctx, verdicts); err != nil {
		return err
	}
	return f.vouch(ctx)
}
