package connector

import (
	"context"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/postgres/source"
)

// grouplog.deferred lists what is owed to the cluster although the slot has moved on: the rows of unavailable shards and of stalled types,
// the parents whose followers could not be looked for, and the verdicts that wait for any of those.

// longestDeferredID leaves room in an entry of the table's index.
const longestDeferredID = 2000

// deferRows has these published later. For an id that cannot be stored, that takes a copy of its type.
func (s *session) deferRows(ctx context.Context, owed []source.Ref) error {
	var whole []string
	owed = slices.DeleteFunc(owed, func(ref source.Ref) bool {
		if len(ref.ID) > longestDeferredID {
			whole = append(whole, s.typeOfDeferred(ref.Type))
		}
		return len(ref.ID) > longestDeferredID
	})
	if err := s.markOutdated(ctx, whole); err != nil || len(owed) == 0 {
		return err
	}
	var batch pgx.Batch
	s.queueDeferred(&batch, owed)
	s.uncounted = true
	return s.conn.SendBatch(ctx, &batch).Close()
}

func (s *session) queueDeferred(batch *pgx.Batch, owed []source.Ref) {
	types, ids := columnsOf(owed)
	batch.Queue(deferring("SELECT * FROM unnest($1::text[], $2::text[])"), types, ids)
	s.metrics.oldestDeferred.CompareAndSwap(0, time.Now().UnixMicro())
}

// deferring makes the statement that lists what a query gives: types and ids.
func deferring(query string) string {
	return `INSERT INTO grouplog.deferred SELECT DISTINCT type, id, term FROM (` + query + `) owed(type, id), grouplog.progress
ON CONFLICT (type, id) DO UPDATE SET term = excluded.term WHERE deferred.term <> excluded.term`
}

// typeOfDeferred returns the type whose records are owed for an entry with this name.
func (s *session) typeOfDeferred(name string) string {
	if followers := s.plan.Followers(name); followers != nil {
		return followers.Type.Name
	}
	return name
}

// deferredNames lists the entries' names, with the verdicts' last.
func (s *session) deferredNames(ctx context.Context) ([]string, error) {
	rows, _ := s.conn.Query(ctx, "SELECT type FROM grouplog.deferred GROUP BY type ORDER BY type = $1", request.VerdictType)
	return pgx.CollectRows(rows, pgx.RowTo[string])
}

// publishDeferred publishes what is owed of these types, or with nil of all, and then the verdicts. What must still wait is listed anew.
func (f *follower) publishDeferred(ctx context.Context, types []string) error {
	names, err := f.deferredNames(ctx)
	if err != nil {
		return err
	}
	names = slices.DeleteFunc(names, func(name string) bool {
		return types != nil && name != request.VerdictType && !slices.Contains(types, f.typeOfDeferred(name))
	})
	if _, err := f.conn.Exec(ctx, "UPDATE grouplog.deferred SET term = 0 FROM grouplog.progress p WHERE type = ANY ($1) AND deferred.term = p.term", names); err != nil {
		return err
	}
	for _, name := range names {
		publish := func(refs []source.Ref) error { return f.publish(ctx, refs) }
		followers := f.plan.Followers(name)
		if followers != nil {
			publish = func(parents []source.Ref) error { return f.publishFollowers(ctx, followers, parents, f.publish) }
		}
		err := source.EachID(ctx, f.conn, name, "SELECT id FROM grouplog.deferred WHERE type = ($1::text[])[1]", publish)
		if err == nil && followers != nil { // they may be an earlier term's, and have been looked for only now
			err = f.takeover.begin(ctx, f.conn, f.plan.Depth())
		}
		if err == nil {
			err = f.drain(ctx)
		}
		if err != nil {
			return err
		}
	}
	if _, err := f.conn.Exec(ctx, "DELETE FROM grouplog.deferred WHERE type = ANY ($1) AND term <> (SELECT term FROM grouplog.progress)", names); err != nil {
		return err
	}
	var owes bool
	err = f.conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM grouplog.deferred)").Scan(&owes)
	if err == nil && !owes {
		f.metrics.oldestDeferred.Store(0)
	}
	return err
}
