package source

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// No read waits for a table's lock. It would hold up every other table, and could close a deadlock that rolls back the customer's migration.

const lockNotAvailable = "55P03"

// limitLockWait is for what a statement locks by itself, such as an index. It gives way long before PostgreSQL looks for deadlocks.
const limitLockWait = "SET LOCAL lock_timeout = '50ms'"

// Stall says that a type cannot be read for now, whatever its rows hold: a table is locked, or a grant or a function is missing.
type Stall struct {
	Type  *Type
	Cause error
	// Rows are some on which it has failed.
	Rows []Ref
	// Unread is all that Read has not visited.
	Unread []Ref
}

func (s *Stall) Error() string {
	if failure, ok := errors.AsType[*pgconn.PgError](s.Cause); ok && s.Locked() {
		return "it is locked, as by a migration: " + failure.Message
	}
	return s.Cause.Error()
}

func (s *Stall) Unwrap() error { return s.Cause }

// Locked reports whether the cause is a lock.
func (s *Stall) Locked() bool { return codeOf(s.Cause) == lockNotAvailable }

func codeOf(err error) string {
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok {
		return failure.Code
	}
	return ""
}

// refused reports whether PostgreSQL has refused a statement, and takes further ones.
func refused(conn *pgx.Conn, err error) bool { return codeOf(err) != "" && !conn.IsClosed() }

// stall makes a Stall of a statement's refusal.
func (t *Type) stall(conn *pgx.Conn, err error) error {
	if refused(conn, err) {
		return &Stall{Type: t, Cause: err}
	}
	return err
}

// Probe returns a Stall unless the type can be read, with these rows if there are any.
func (p *Plan) Probe(ctx context.Context, conn *pgx.Conn, t *Type, rows []Ref) error {
	if t.Trouble != nil {
		return &Stall{Type: t, Cause: t.Trouble}
	}
	var relations []uint32
	for _, table := range t.tables() {
		relations = append(append(relations, table.OID), table.watch(nil).Relations...)
	}
	// Each lock that is refused is a line in PostgreSQL's log, so this looks first.
	const query = `SELECT format('process %s %s the table %s', pid, CASE WHEN granted THEN 'has locked' ELSE 'waits to lock' END, relation::regclass) FROM pg_locks
WHERE mode = 'AccessExclusiveLock' AND relation = ANY ($1) AND database = (SELECT oid FROM pg_database WHERE datname = current_database()) ORDER BY 1 LIMIT 1`
	var holder string
	if err := conn.QueryRow(ctx, query, relations).Scan(&holder); err == nil {
		return &Stall{Type: t, Cause: lockError(holder), Rows: rows}
	} else if !errors.Is(err, pgx.ErrNoRows) {
		return err
	}
	if err := p.tryStatements(ctx, conn, t); err != nil || len(rows) == 0 {
		return err
	}
	return p.Read(ctx, conn, rows, Values, func([]Row) error { return nil })
}

func lockError(message string) error {
	return &pgconn.PgError{Severity: "ERROR", Code: lockNotAvailable, Message: message}
}

// tryStatements runs a type's queries for no row. So what fails is the fault of none.
func (p *Plan) tryStatements(ctx context.Context, conn *pgx.Conn, t *Type) error {
	return t.stall(conn, p.ask(ctx, conn, new(reading), map[string][]string{t.Name: nil}, Values))
}

// runLocked runs queries in one snapshot. It locks the tables first, since one that was rewritten after the snapshot would look empty.
// It fails with ErrOutdated if a name in them has come to mean another table, column or type. A filter could otherwise read another column.
func runLocked(ctx context.Context, conn *pgx.Conn, tables []*table, queries ...query) error {
	outdated := false
	batch := statements("BEGIN ISOLATION LEVEL REPEATABLE READ", limitLockWait)
	batch.ExecParams("LOCK "+list(tables, ", ", func(_ int, t *table) string { return t.SQL })+" IN ACCESS SHARE MODE NOWAIT", nil, nil, nil, nil)
	for _, t := range tables {
		queries = slices.Insert(queries, 0, t.namesQuery(conn, func([][]byte) { outdated = true }))
	}
	for _, q := range queries {
		batch.ExecParams(q.sql, q.values, nil, binary, q.formats)
	}
	batch.ExecParams("COMMIT", nil, nil, nil, nil)
	results := conn.PgConn().ExecBatch(ctx, batch)
	for results.NextResult() {
		result := results.ResultReader()
		if len(result.FieldDescriptions()) > 0 {
			for result.NextRow() {
				queries[0].take(result.Values())
			}
			queries = queries[1:]
		}
		_, _ = result.Close() // results.Close has the error
	}
	err := results.Close()
	if err != nil && !conn.IsClosed() {
		if failed := conn.PgConn().Exec(ctx, "ROLLBACK").Close(); failed != nil {
			return failed
		}
	}
	if outdated {
		return ErrOutdated
	}
	return err
}

// ErrOutdated says that the plan must be made again.
var ErrOutdated = errors.New("the schema has changed")

// namesQuery gives a row for each name that does not mean what it did: one of the queries', or one of the mapping's that has been taken.
func (t *table) namesQuery(conn *pgx.Conn, take func([][]byte)) query {
	var columns, free []string
	for _, c := range slices.AppendSeq(t.key(), maps.Values(t.bound)) {
		columns = append(columns, fmt.Sprintf("%d %d %s %d", t.OID, c.Number, c.Name, c.TypeOID))
	}
	for name := range t.bound {
		if !t.hasColumn(name) {
			free = append(free, name)
		}
	}
	const sql = `SELECT unnest($2::text[]) EXCEPT SELECT concat_ws(' ', attrelid, attnum, attname, atttypid) FROM pg_attribute WHERE attrelid = to_regclass(($1::text[])[1])
UNION ALL SELECT attname FROM pg_attribute WHERE attrelid = to_regclass(($1::text[])[1]) AND attname = ANY ($3::text[]::name[])
UNION ALL SELECT relname FROM pg_class WHERE oid = to_regclass(($1::text[])[2]) AND oid <> to_regclass(($1::text[])[1]) AND relkind IN ('r', 'p')`
	return query{sql: sql, values: given{{t.SQL, t.mapped}, columns, free}.encode(conn), take: take}
}
