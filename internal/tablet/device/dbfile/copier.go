package dbfile

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"
)

// sequenceTable is where SQLite keeps the last number that each table has given out.
const sequenceTable = "sqlite_sequence"

// copier copies tables, passing over the pages that cannot be read.
type copier struct {
	to         *sqlite3.Conn
	conditions map[string]string // by table
	lost       []string          // the tables that have lost rows
	unreadable bool              // no table could be found
}

func (c *copier) copyTable(from *sqlite3.Conn, s schema, table object) error {
	name := sqlite3.QuoteIdentifier(table.Name)
	rows := name + " NOT INDEXED WHERE (" + cmp.Or(c.conditions[table.Name], "1") + ")"
	var whole bool
	var err error
	if strings.HasSuffix(table.SQL, "WITHOUT ROWID") {
		_, whole, err = c.copyRows(from, name, "SELECT 0, * FROM "+rows)
	} else {
		whole, err = c.copyByRowid(from, name, "SELECT rowid, * FROM "+rows)
	}
	if !whole && !c.countsAgree(from, s, table) {
		c.lost = append(c.lost, table.Name)
	}
	if table.Name == sequenceTable && err == nil {
		// Numbers that have been given out stay used, even if their rows are gone.
		err = c.to.Exec("DELETE FROM sqlite_sequence WHERE rowid NOT IN (SELECT r FROM (SELECT rowid AS r, max(seq) FROM sqlite_sequence GROUP BY name))")
	}
	return err
}

// noteDeleted lists the copied rows that a later state of the table lacks. It looks each one up, so that a damaged page hides only its own.
func (c *copier) noteDeleted(later *sqlite3.Conn, table string) error {
	rowids := "SELECT rowid FROM " + sqlite3.QuoteIdentifier(table) + " NOT INDEXED"
	return query(c.to, rowids, func(r *sqlite3.Stmt) {
		rowid, kept := r.ColumnInt64(0), false
		if query(later, fmt.Sprint(rowids, " WHERE rowid = ", rowid), func(*sqlite3.Stmt) { kept = true }) == nil && !kept {
			c.lost = append(c.lost, Deleted(table, rowid))
		}
	})
}

// countsAgree reports whether an index shows that every row has been copied, so that the damaged page held none.
func (c *copier) countsAgree(from *sqlite3.Conn, s schema, table object) bool {
	count := func(conn *sqlite3.Conn, suffix string) (n int64, err error) {
		// A bare count would choose its own index.
		err = query(conn, "SELECT count(1) FROM "+sqlite3.QuoteIdentifier(table.Name)+suffix, func(r *sqlite3.Stmt) { n = r.ColumnInt64(0) })
		return n, err
	}
	copied, err := count(c.to, "")
	return err == nil && slices.ContainsFunc(s.Objects, func(o object) bool {
		if o.Kind != "index" || o.Table != table.Name || strings.Contains(o.SQL, " WHERE ") {
			return false
		}
		indexed, err := count(from, " INDEXED BY "+sqlite3.QuoteIdentifier(o.Name))
		return err == nil && indexed == copied
	})
}

// copyByRowid copies rows in order. After a page that cannot be read it looks for the next row that can, in growing steps,
// and then goes back for those that the last step has passed over.
func (c *copier) copyByRowid(from *sqlite3.Conn, table, rows string) (whole bool, err error) {
	// A table whose root is damaged takes thousands of steps, so they share their statements.
	onward, err := c.prepareCopy(from, table, rows+" AND rowid > ?")
	if err != nil {
		return false, err
	}
	defer onward.close()
	_, whole, err = c.copyRows(from, table, rows+" AND rowid <= 0")
	for after, step := int64(0), int64(0); err == nil && after+step < math.MaxInt64>>16; step += 1 + step/256 {
		var last int64
		var ended bool
		err = onward.read.BindInt64(1, after+step)
		if err == nil {
			last, ended, err = onward.run()
		}
		if (last > 0 || ended) && step > 1 && err == nil {
			_, _, err = c.copyRows(from, table, fmt.Sprintf("%s AND rowid > %d AND rowid <= %d ORDER BY rowid DESC", rows, after, after+step))
		}
		if ended {
			break
		}
		whole = false
		if last > 0 {
			after, step = last, 0
		}
	}
	return whole, err
}

// copyRows runs a rowCopy once.
func (c *copier) copyRows(from *sqlite3.Conn, table, query string) (last int64, ended bool, err error) {
	rows, err := c.prepareCopy(from, table, query)
	if err != nil {
		return 0, false, err
	}
	defer rows.close()
	return rows.run()
}

// A rowCopy inserts the rows of a query, whose first column is the rowid.
type rowCopy struct{ read, write *sqlite3.Stmt }

func (c *copier) prepareCopy(from *sqlite3.Conn, table, query string) (r rowCopy, err error) {
	r.read, _, err = from.Prepare(query)
	if err != nil {
		return r, err
	}
	r.write, _, err = c.to.Prepare("INSERT OR IGNORE INTO " + table + " VALUES (?" + strings.Repeat(", ?", r.read.ColumnCount()-2) + ")")
	if err != nil {
		r.close()
	}
	return r, err
}

func (r rowCopy) close() {
	_, _ = r.read.Close(), r.write.Close() // they would only repeat their last failures
}

// run returns the last rowid that it has copied, and whether it has reached the query's end.
func (r rowCopy) run() (last int64, ended bool, err error) {
	read, write := r.read, r.write
	defer func() { _ = read.Reset() }() // it would only repeat the failure
	for err == nil && read.Step() {
		for i := 1; i < read.ColumnCount() && err == nil; i++ {
			err = copyValue(write, read, i)
		}
		if err == nil {
			last, err = read.ColumnInt64(0), write.Exec()
		}
	}
	if err == nil && IsDamage(read.Err()) {
		return last, false, nil
	}
	return last, true, errors.Join(err, read.Err())
}

// copyValue binds a column as the parameter with the same number.
func copyValue(to, from *sqlite3.Stmt, i int) error {
	switch from.ColumnType(i) {
	case sqlite3.INTEGER:
		return to.BindInt64(i, from.ColumnInt64(i))
	case sqlite3.FLOAT:
		return to.BindFloat(i, from.ColumnFloat(i))
	case sqlite3.TEXT:
		return to.BindText(i, from.ColumnText(i))
	case sqlite3.BLOB:
		if value := from.ColumnRawBlob(i); len(value) > 0 {
			return to.BindBlob(i, value)
		}
		return to.BindZeroBlob(i, 0) // the library reads an empty blob as nil
	}
	return to.BindNull(i)
}
