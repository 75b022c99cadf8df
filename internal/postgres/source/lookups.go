package source

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// PostgreSQL takes a function's word that it is immutable. If it reads a table after all, nothing tells of changes to that.
// A table's name in its body proves nothing, since a variable may have it too. But a table that has been read stays locked until the commit.

// notImmutable is the code with which PostgreSQL refuses a function that admits as much.
const notImmutable = "42P17"

// runWithoutLookups is runLocked that fails, as if PostgreSQL had refused, when a function has read some other table.
func runWithoutLookups(ctx context.Context, conn *pgx.Conn, tables []*table, queries []query) error {
	var suspects []string
	for _, t := range tables {
		for _, oid := range t.Mentioned {
			if !slices.ContainsFunc(tables, func(own *table) bool { return own.holds(oid) }) {
				suspects = append(suspects, fmt.Sprint(oid))
			}
		}
	}
	var read string
	if len(suspects) > 0 {
		const sql = "SELECT relation::regclass::text FROM pg_locks WHERE pid = pg_backend_pid() AND relation = ANY ($1::text[]::oid[]) ORDER BY 1 LIMIT 1"
		queries = append(queries, query{sql: sql, values: given{suspects}.encode(conn), take: func(values [][]byte) { read = string(values[0]) }})
	}
	if err := runLocked(ctx, conn, tables, queries...); err != nil || read == "" {
		return err
	}
	return &pgconn.PgError{Severity: "ERROR", Code: notImmutable,
		Message: fmt.Sprintf("a function that is marked immutable reads the table %s, whose changes would not be published: join it with `related`, or keep the result in a column", read)}
}

func (t *table) holds(relation uint32) bool {
	return t.OID == relation || slices.ContainsFunc(t.Leaves, func(l leaf) bool { return l.OID == relation })
}
