package connector

import (
	"context"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/postgres/source"
	"github.com/grouplog/grouplog/internal/server/office"
)

// outdated lists the types whose records may have changed without a word in the stream, those that are no longer published first.
func (s *session) outdated() (types []string) {
	for _, name := range slices.Sorted(maps.Keys(s.state.Copied)) {
		if s.plan.Type(name) == nil {
			types = append(types, name)
		}
	}
	for _, t := range s.plan.Types {
		if s.state.Copied[t.Name] != t.Fingerprint() {
			types = append(types, t.Name)
		}
	}
	return types
}

// copyOutdated copies those types whole. The slot keeps whatever changes meanwhile, and those rows are published again.
func (s *session) copyOutdated(ctx context.Context) error {
	types := s.outdated()
	if len(types) == 0 {
		return nil
	}
	for _, name := range types {
		s.state.Copied[name] = "" // the tables may go back to how they were, after a copy that did not end
	}
	if err := s.saveState(ctx); err != nil {
		return err
	}
	if err := s.awaitWriters(ctx); err != nil {
		return err
	}
	if s.state.Survey {
		for _, name := range types {
			if err := s.survey(ctx, name); err != nil {
				return err
			}
		}
		s.state.Survey = false
	}
	for _, name := range types {
		s.log.Info("copying", "type", name)
		if err := s.copyType(ctx, name); err != nil {
			return err
		}
		delete(s.state.Copied, name)
		if t := s.plan.Type(name); t != nil {
			s.state.Copied[name] = t.Fingerprint()
		}
		if err := s.saveState(ctx); err != nil {
			return err
		}
	}
	return nil
}

// awaitWriters waits for the transactions that are writing to the tables. What they wrote before a table joined the publication is not streamed.
func (s *session) awaitWriters(ctx context.Context) error {
	const writers = ` FROM pg_locks WHERE mode = 'RowExclusiveLock' AND granted AND relation = ANY ($1)
  AND database = (SELECT oid FROM pg_database WHERE datname = current_database())`
	var transactions []string
	if err := s.conn.QueryRow(ctx, "SELECT array_agg(virtualtransaction)"+writers, s.plan.Relations()).Scan(&transactions); err != nil {
		return err
	}
	return s.await(ctx, "waiting for open transactions on the published tables to end",
		"SELECT count(*) = 0"+writers+" AND virtualtransaction = ANY ($2)", s.plan.Relations(), transactions)
}

// copyType publishes every row of a type, and takes away the records of those that are gone.
func (s *session) copyType(ctx context.Context, name string) error {
	var placed bool
	if err := s.conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM grouplog.placement WHERE type = $1)", name).Scan(&placed); err != nil {
		return err
	}
	publish := func(refs []source.Ref) error { return s.publish(ctx, refs) }
	if err := s.eachBadRow(ctx, name, publish); err != nil {
		return err
	}
	if t := s.plan.Type(name); t != nil {
		if err := t.EachRow(ctx, s.conn, publish); err != nil {
			return err
		}
	}
	if err := s.drain(ctx); err != nil || !placed {
		return err
	}
	if err := s.eachPlaced(ctx, name, func(refs []source.Ref) error { return s.publishMoved(ctx, refs) }); err != nil {
		return err
	}
	return s.drain(ctx)
}

// survey notes a placement for each record that the cluster has of a type.
func (s *session) survey(ctx context.Context, typ string) error {
	var tables []record.Table
	err := s.keepingLock(ctx, func(ctx context.Context) (err error) {
		tables, err = s.office.Tables(ctx, office.Filter{Type: typ})
		return err
	})
	if err != nil {
		return err
	}
	return s.eachRecord(ctx, tables, func(records []listedRecord) error {
		var found placementList
		for _, r := range records {
			found.add(source.Ref{Type: typ, ID: r.id}, placement{region: r.region})
		}
		var batch pgx.Batch
		found.queue(&batch, ensurePlacements)
		return s.conn.SendBatch(ctx, &batch).Close()
	})
}
