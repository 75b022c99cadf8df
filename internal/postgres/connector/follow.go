package connector

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/postgres/source"
	"github.com/grouplog/grouplog/internal/postgres/stream"
)

// batchSpacing lets commits that come close together share a batch.
const batchSpacing = 20 * time.Millisecond

// epochPeriod is how soon an idle connector notices that the cluster has been restored.
const epochPeriod = 2 * time.Second

// follow publishes what the stream tells of, and applies requests, until something fails.
func (s *session) follow(ctx context.Context) error {
	if err := s.freeSlot(ctx); err != nil {
		return err
	}
	options := stream.Options{Publication: source.Publication, Limit: source.PageRows}
	for _, w := range s.plan.Watches {
		options.Watches = append(options.Watches, w.Watch)
	}
	var takeover stream.LSN
	if err := s.conn.QueryRow(ctx, "SELECT "+slotName+", pg_current_wal_insert_lsn()::text").Scan(&options.Slot, &takeover); err != nil {
		return err
	}
	config, err := s.databaseConfig(source.Settings)
	if err != nil {
		return err
	}
	changes, err := stream.Open(ctx, &config.Config, options)
	if err != nil {
		return fmt.Errorf("open the replication stream: %w", err)
	}
	s.log.Info("streaming", "slot", options.Slot)
	group, ctx := errgroup.WithContext(ctx)
	defer context.AfterFunc(ctx, func() { s.outlet.stop(nil) })()
	group.Go(func() error { return changes.Run(ctx) })
	group.Go(func() error { return s.consume(ctx, changes, takeover) })
	group.Go(func() error { return s.watchEpoch(ctx) })
	if s.state.Mapping.Requests != nil {
		group.Go(func() error { return s.applyRequests(ctx) })
	}
	return group.Wait()
}

func (s *session) watchEpoch(ctx context.Context) error {
	for loops.Sleep(ctx, epochPeriod) {
		if err := s.checkEpoch(ctx); stops(err) {
			return err
		}
	}
	return ctx.Err()
}

// consume is the only user of the session's connection. An earlier term may have begun on the changes before takeover.
func (s *session) consume(ctx context.Context, changes *stream.Stream, takeover stream.LSN) (err error) {
	upkeep := time.NewTicker(pingPeriod)
	defer upkeep.Stop()
	unpublished := 0 // how many of the changes that have been taken
	ready, spacing := changes.Ready(), time.NewTimer(batchSpacing)
	defer spacing.Stop()
	for err == nil {
		select {
		case <-spacing.C:
			ready = changes.Ready()
		case <-ready:
			ready = nil
			spacing.Reset(batchSpacing)
			taken := changes.Take()
			unpublished++
			if unpublished == 1 || s.metrics.oldest.Load() == 0 {
				s.metrics.noteOldest(taken.Oldest)
			}
			err = s.publishChanges(ctx, taken, taken.First <= takeover)
			if err == nil {
				s.afterFlights(func() {
					changes.Confirm(taken.Through)
					unpublished--
					if unpublished == 0 {
						s.metrics.noteOldest(time.Time{})
					} else if !taken.Oldest.IsZero() {
						s.metrics.noteOldest(taken.Oldest)
					}
				})
			}
		case <-s.landed():
			err = s.settle(ctx)
		case <-upkeep.C:
			err = s.lookAround(ctx)
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return err
}

// lookAround reads the catalog, since the stream does not tell of changes to it.
func (s *session) lookAround(ctx context.Context) error {
	outdated, err := s.plan.Outdated(ctx, s.conn)
	if err != nil {
		return err
	}
	if outdated {
		return errReplan
	}
	var held float64
	const query = "SELECT pg_current_wal_lsn() - restart_lsn FROM pg_replication_slots WHERE active AND slot_name = " + slotName
	if err := s.conn.QueryRow(ctx, query).Scan(&held); errors.Is(err, pgx.ErrNoRows) {
		return errors.New("PostgreSQL has ended the replication stream") // a link that has died says nothing
	} else if err != nil {
		return err
	}
	s.metrics.heldWAL.Set(held)
	return nil
}

// visible is true once a new snapshot sees these transactions. The stream can be ahead of that, by as long as a commit
// waits for a synchronous standby. It gives the low 32 bits of their ids, which are within 2^31 of the snapshot's.
const visible = `
SELECT bool_and(pg_visible_in_snapshot((next + ((id - next + 2147483648) & 4294967295) - 2147483648)::text::xid8, snapshot))
FROM pg_current_snapshot() snapshot, LATERAL (SELECT pg_snapshot_xmax(snapshot)::text::int8) n(next), unnest($1::int8[]) id`

// publishChanges flushes every row that the changes may have touched. With replayed, placements may stand for puts that were never sent.
func (s *session) publishChanges(ctx context.Context, changes *stream.Changes, replayed bool) error {
	if len(changes.Transactions) == 0 {
		return nil
	}
	if err := s.await(ctx, "waiting for a commit to become visible, as it does for a synchronous standby", visible, changes.Transactions); err != nil {
		return err
	}
	var rows, verdicts []source.Ref
	var whole []string
	for i, watch := range s.plan.Watches {
		touched := changes.Touched[i]
		switch {
		case touched.All:
			whole = append(whole, watch.Types(s.plan)...)
		case watch.Type != nil && watch.Type.Name == request.VerdictType:
			verdicts = watch.Refs(touched.Keys)
		default:
			rows = append(rows, watch.Refs(touched.Keys)...)
		}
	}
	if err := s.publish(ctx, rows); err != nil {
		return err
	}
	follow := s.publishMoved
	if replayed {
		follow = s.publish
	}
	for i, watch := range s.plan.Watches {
		for _, followers := range watch.Followers {
			found, err := followers.Each(ctx, s.conn, changes.Touched[i].Keys, func(refs []source.Ref) error { return follow(ctx, refs) })
			if err != nil {
				return err
			}
			if !found {
				whole = append(whole, followers.Type.Name)
			}
		}
	}
	for _, t := range s.plan.Types {
		if slices.Contains(whole, t.Name) {
			if err := s.copyType(ctx, t.Name); err != nil {
				return err
			}
		}
	}
	if err := s.publish(ctx, verdicts); err != nil {
		return err
	}
	return s.flush(ctx)
}
