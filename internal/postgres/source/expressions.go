package source

import (
	"context"
	"fmt"
	"regexp"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

var word = regexp.MustCompile(`'[^']*'|"(?:[^"]|"")+"|[\pL_][\pL\pN_$]*`)

// identifiers returns the words of SQL expressions, among which are the columns that they use.
func identifiers(expressions ...string) (names []string) {
	for _, expression := range expressions {
		for _, w := range word.FindAllString(expression, -1) {
			switch w[0] {
			case '\'':
			case '"':
				names = append(names, strings.ReplaceAll(w[1:len(w)-1], `""`, `"`))
			default:
				names = append(names, strings.ToLower(w), w) // PostgreSQL folds only ASCII letters
			}
		}
	}
	return names
}

// checkExpressions refuses an expression that can change while its row does not, since nothing would publish that.
// PostgreSQL asks the same of a generated column, so it is asked to add one to an empty table with the same columns.
// An index would not do: from version 17 it is built without the search_path, which a function's body may need.
func (n *node) checkExpressions(ctx context.Context, conn *pgx.Conn, expressions ...string) error {
	if strings.HasPrefix(n.Type, keeperPrefix) { // it has only the other sections' expressions
		return nil
	}
	if err := n.table.checkNames(identifiers(expressions...)...); err != nil {
		return err
	}
	for _, expression := range expressions {
		if expression == "" {
			continue
		}
		if _, err := n.table.describe(ctx, conn, enclose(expression)); err != nil {
			return err
		}
		err := conn.PgConn().ExecBatch(ctx, statements("BEGIN", limitLockWait,
			fmt.Sprintf("CREATE TEMPORARY TABLE %s AS SELECT %s WITH NO DATA", quote(n.table.Name), strings.Join(n.table.emptyRowSQL(), ", ")),
			fmt.Sprintf("ALTER TABLE pg_temp.%s ADD _grouplog boolean GENERATED ALWAYS AS (%s IS NULL) STORED", quote(n.table.Name), enclose(expression)))).Close()
		if _, failed := conn.Exec(ctx, "ROLLBACK"); failed != nil {
			return failed
		}
		if err != nil {
			return fmt.Errorf("%q must depend only on the row's own columns, as a generated column does: "+
				"no subquery, no clock, and only immutable functions. PostgreSQL says: %w", expression, err)
		}
	}
	return nil
}

// describe asks for the types of some values over the table's columns.
func (t *table) describe(ctx context.Context, conn *pgx.Conn, values string) ([]pgconn.FieldDescription, error) {
	described, err := conn.PgConn().Prepare(ctx, "", fmt.Sprintf("SELECT %s FROM %s", values, t.scopeSQL(t.emptyRowSQL())), nil)
	if codeOf(err) == "42702" { // ambiguous: see scopeSQL
		return nil, fmt.Errorf("an expression uses a table's name, and that table has no such column: %w", err)
	}
	if err != nil {
		return nil, err
	}
	return described.Fields, nil
}
