package connector

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/grouplog/grouplog/internal/postgres/source"
)

func (s *session) loadPlan(ctx context.Context) (err error) {
	s.plan, err = source.Load(ctx, s.conn, &s.state.Mapping, s.state.Bindings)
	return err
}

// checkPlan fails with ErrOutdated if the catalog has changed.
func (s *session) checkPlan(ctx context.Context) error {
	outdated, err := s.plan.Outdated(ctx, s.conn)
	if err == nil && outdated {
		return source.ErrOutdated
	}
	return err
}

// lookAtSchema reads the catalog, since the stream does not tell of changes to it.
func (f *follower) lookAtSchema(ctx context.Context) error {
	if err := f.checkPlanAfterBulk(ctx); err != nil || time.Since(f.mended) < troublePeriod {
		return err
	}
	f.mended = time.Now()
	if err := f.checkSearchPath(ctx); err != nil {
		return err
	}
	if _, err := f.repairTables(ctx); err != nil || f.plan.Trouble() == nil {
		return err
	}
	// Its cause may lie in what the plan does not know of, such as a grant.
	now, err := source.Load(ctx, f.conn, &f.state.Mapping, f.state.Bindings)
	if err == nil && !now.SameTroubles(f.plan) {
		return source.ErrOutdated
	}
	return err
}

// repairTables tries the plan's Repairs. Each locks one table, and soon gives way.
func (s *session) repairTables(ctx context.Context) (changed bool, _ error) {
	for _, statement := range s.plan.Repairs() {
		_, err := s.conn.Exec(ctx, "SET LOCAL lock_timeout = '50ms'; "+statement)
		switch {
		case err == nil:
			changed = true
			s.log.Info("the connector has altered a table or its publication", "statement", statement)
		case codeOf(err) == "" || s.conn.IsClosed():
			return changed, err
		case codeOf(err) != lockNotAvailable:
			s.log.Warn("a statement that the connector needs has failed", "statement", statement, "cause", err)
		}
	}
	return changed, nil
}

// setPublication adds and drops one table at a time, and so never waits for one while it has locked another.
// It leaves publish_via_partition_root off, since a TRUNCATE of one partition is not streamed with it.
func (s *session) setPublication(ctx context.Context, tables []string) error {
	const query = `SELECT CASE WHEN wanted IS NULL THEN 'DROP TABLE ' || prrelid::regclass ELSE 'ADD TABLE ' || wanted END
FROM (SELECT prrelid FROM pg_publication_rel r JOIN pg_publication p ON p.oid = prpubid WHERE pubname = $1) members
FULL JOIN (SELECT wanted, wanted::regclass::oid FROM unnest($2::text[]) wanted) plan(wanted, oid) ON oid = prrelid WHERE wanted IS NULL OR prrelid IS NULL`
	rows, _ := s.conn.Query(ctx, query, source.Publication, tables)
	changes, err := pgx.CollectRows(rows, pgx.RowTo[string])
	for i := 0; i < len(changes) && err == nil; i++ {
		_, err = s.conn.Exec(ctx, fmt.Sprintf("ALTER PUBLICATION %s %s", source.Publication, changes[i]))
	}
	return err
}

// whyUnstreamed says why a copy of the type could miss rows that the stream will not tell of either, if so.
// What a transaction has written before its table joined the publication is not streamed.
func (s *session) whyUnstreamed(name string) string {
	for _, m := range s.members(name) {
		if m.Entry == 0 {
			return fmt.Sprintf("the table %s has yet to be added to the publication %s, for which it must not be locked", m.Name, source.Publication)
		}
		if m.Entry != s.state.Bindings[m.Name].Awaited {
			return fmt.Sprintf("it is waiting for open transactions to end, which wrote to the table %s before that was published whole", m.Name)
		}
	}
	return ""
}

func (s *session) members(types ...string) (members []source.Member) {
	for _, t := range s.plan.Types {
		if slices.Contains(types, t.Name) {
			members = append(members, t.Members()...)
		}
	}
	return members
}

// lookAtWriters notes the tables whose writers from before they joined the publication have all ended.
func (f *follower) lookAtWriters(ctx context.Context) error {
	const query = `SELECT array_agg(virtualtransaction) FROM pg_locks WHERE mode = 'RowExclusiveLock' AND granted AND relation = ANY ($1)
  AND database = (SELECT oid FROM pg_database WHERE datname = current_database()) AND coalesce(virtualtransaction = ANY ($2), true)`
	for _, m := range f.members(f.plan.TypeNames()...) {
		binding := f.state.Bindings[m.Name]
		if m.Entry == 0 || m.Entry == binding.Awaited {
			continue
		}
		open := f.writers[m.Name] // at first, any
		if err := f.conn.QueryRow(ctx, query, m.Relations, open).Scan(&open); err != nil {
			return err
		}
		f.writers[m.Name] = open
		if len(open) == 0 {
			binding.Awaited = m.Entry
			f.state.Bindings[m.Name] = binding
			if err := f.saveState(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}
