package connector

import (
	"context"
	_ "embed"
	"strings"

	"github.com/jackc/pgx/v5"
)

// A session keeps PL/pgSQL functions as it first compiled them, with the types that their variables had then. So a decider must have
// a new session after any change of the schema, also of tables that are not published. It compares a fingerprint of the catalog
// before each run of requests.
//
// A migration can also commit in the middle of a run, and often does, since requests wait for its locks. So each request looks again
// before it commits. To spare it the fingerprint, is_outdated names every table as a regclass constant in the argument of an immutable
// function. PostgreSQL then evaluates that only when it plans the call anew, which it does once any of those tables has changed.

//go:embed outdated.sql
var outdatedSQL string

// sessionOutdated is the SQLSTATE with which decide.sql undoes a request that an outdated session has run.
const sessionOutdated = "GL002"

// customersTables leaves out PostgreSQL's own, which have the lowest OIDs, and partitions, whose columns change with their parents'.
const customersTables = `SELECT oid, relname, relnamespace FROM pg_class
  WHERE oid >= 16384 AND relkind IN ('r', 'p', 'v', 'm', 'f', 'c') AND relpersistence <> 't' AND NOT relispartition`

// fingerprint covers what names stand for, and the settings that a session takes at its start.
const fingerprint = `
WITH tables AS (` + customersTables + `), schemas AS (SELECT oid, nspname FROM pg_namespace WHERE nspname !~ '^pg_')
SELECT sum(hash) FROM (
  SELECT hash_record_extended((oid, nspname), 0) FROM schemas
  UNION ALL SELECT hash_record_extended((oid, relname, relnamespace), 0) FROM tables
  UNION ALL SELECT hash_record_extended((attrelid, attnum, attname, atttypid, atttypmod, attcollation), 0) FROM pg_attribute
    WHERE attrelid >= 16384 AND attnum > 0 AND attrelid IN (SELECT oid FROM tables)
  UNION ALL SELECT hash_record_extended((oid, typname, typnamespace), 0) FROM pg_type
    WHERE oid >= 16384 AND typrelid = 0 AND typelem = 0 AND typnamespace IN (SELECT oid FROM schemas)
  UNION ALL SELECT hash_record_extended((oid, proname, pronamespace), 0) FROM pg_proc WHERE oid >= 16384 AND pronamespace IN (SELECT oid FROM schemas)
  UNION ALL SELECT hash_record_extended((setdatabase, setrole, setconfig), 0) FROM pg_db_role_setting) parts(hash)`

// noteSchema makes pg_temp.is_outdated. It must come before the session has looked up any of the customer's names.
func noteSchema(ctx context.Context, conn *pgx.Conn) error {
	var known, tables string
	const query = "SELECT (" + fingerprint + ")::text, coalesce(string_agg(format('%L::regclass', oid), ', '), '') FROM (" + customersTables + ") t"
	if err := conn.QueryRow(ctx, query).Scan(&known, &tables); err != nil {
		return err
	}
	_, err := conn.Exec(ctx, strings.NewReplacer(":tables", tables, ":fingerprint", fingerprint, ":known", known).Replace(outdatedSQL))
	return err
}

// renewIfOutdated is for the start of a run of requests.
func (d *decider) renewIfOutdated(ctx context.Context) error {
	outdated := d.retrying && d.fault != "" // whatever the session has kept may be the cause
	if !outdated {
		if err := d.conn.QueryRow(ctx, "SELECT pg_temp.is_outdated(true)").Scan(&outdated); err != nil || !outdated {
			return err
		}
	}
	return d.renew(ctx)
}
