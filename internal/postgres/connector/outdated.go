package connector

import (
	"context"
	_ "embed"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
)

// A session keeps PL/pgSQL functions as it first compiled them, with the types that their variables had then. So a decider must have
// a new session after any change of the schema, also of tables that are not published.
//
// A migration often commits while a request runs, since requests wait for its locks. So each request compares a fingerprint of the catalog
// before it commits. To spare it that cost, is_outdated names every table as a regclass constant in the argument of an immutable
// function. PostgreSQL then evaluates that only when it plans the call anew, which it does once any of those tables has changed.
//
// A serializable request would read the catalog as of its start. So it only notices the new plan, and runs again after a comparison.
//
// That misses what changes with no table, such as a new one. So the part that covers names is also compared before each run of requests.

//go:embed outdated.sql
var outdatedSQL string

// sessionOutdated is the SQLSTATE with which decide.sql undoes a request that an outdated session has run.
const sessionOutdated = "GL002"

// customersTables leaves out PostgreSQL's own, which have the lowest OIDs, and partitions, whose columns change with their parents'.
const customersTables = `SELECT oid FROM pg_class
  WHERE oid >= 16384 AND relkind IN ('r', 'p', 'v', 'm', 'f', 'c') AND relpersistence <> 't' AND NOT relispartition`

// namesFingerprint covers what names stand for, and the settings that a session takes at its start. A table has a type of its name.
// It goes by the rows' versions, since a session may have compiled a function between a migration and its undoing.
const namesFingerprint = `
WITH schemas AS (SELECT oid, xmin FROM pg_namespace WHERE nspname !~ '^pg_')
SELECT sum(hash)::text FROM (
  SELECT hash_record_extended((oid, xmin), 0) FROM schemas
  UNION ALL SELECT hash_record_extended((oid, xmin), 0) FROM pg_type WHERE oid >= 16384 AND typelem = 0 AND typnamespace IN (SELECT oid FROM schemas)
  UNION ALL SELECT hash_record_extended((oid, xmin), 0) FROM pg_proc WHERE oid >= 16384 AND pronamespace IN (SELECT oid FROM schemas)
  UNION ALL SELECT hash_record_extended((oid, xmin), 0) FROM pg_enum
  UNION ALL SELECT hash_record_extended((setdatabase, setrole, setconfig), 0) FROM pg_db_role_setting) parts(hash)`

// fingerprint adds the tables' columns, of which there are far more.
const fingerprint = `SELECT concat((` + namesFingerprint + `), '/', sum(hash_record_extended((attrelid, attnum, xmin), 0)))
FROM pg_attribute WHERE attrelid >= 16384 AND attnum > 0 AND attrelid IN (` + customersTables + `)`

// noteSchema makes pg_temp.is_outdated, and returns the fingerprint. It must come before the session has looked up any of the customer's names.
func noteSchema(ctx context.Context, conn *pgx.Conn) (known string, _ error) {
	var tables string
	const query = "SELECT (" + fingerprint + "), coalesce(string_agg(format('%L::regclass', oid), ', '), '') FROM (" + customersTables + ") t"
	if err := conn.QueryRow(ctx, query).Scan(&known, &tables); err != nil {
		return "", err
	}
	_, err := conn.Exec(ctx, strings.NewReplacer(":tables", tables, ":fingerprint", fingerprint, ":known", "'"+known+"'").Replace(outdatedSQL))
	return known, err
}

// namesPeriod is how old the part about names may be, for requests that have been queued for longer.
const namesPeriod = 100 * time.Millisecond

// renewIfOutdated is for the start of a run, whose last request was read at that time.
func (d *decider) renewIfOutdated(ctx context.Context, read time.Time) error {
	if d.conn != nil && (!d.retrying || d.fault == "") { // otherwise whatever the session has kept may be the cause
		since := slices.MaxFunc([]time.Time{read, d.renewed, time.Now().Add(-namesPeriod)}, time.Time.Compare)
		if names, err := d.lookout.namesSince(ctx, since); err != nil || strings.HasPrefix(d.schema, names+"/") {
			return err
		}
	}
	return d.renew(ctx)
}

// namesSince returns namesFingerprint as of that time or later. The deciders share it, since it takes as long as several requests.
func (l *lookout) namesSince(ctx context.Context, since time.Time) (names string, _ error) {
	err := l.use(func(conn *pgx.Conn) error {
		if now := time.Now(); l.namesAt.Before(since) {
			if err := conn.QueryRow(ctx, namesFingerprint).Scan(&l.names); err != nil {
				return err
			}
			l.namesAt = now
		}
		names = l.names
		return nil
	})
	return names, err
}

// mostRenewals keeps a request from starving in a database whose schema changes all the time.
const mostRenewals = 10

// renewFor gives a request that has been undone a new session. It reports whether its next run is to stand whatever happens to the schema.
// If that is as it was, the function has changed it itself, and would do so each time.
func (d *decider) renewFor(ctx context.Context, renewals int) (last bool, _ error) {
	was := d.schema
	err := d.renew(ctx)
	return d.schema == was || renewals >= mostRenewals, err
}
