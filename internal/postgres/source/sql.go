package source

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
)

// enclose makes one term of an expression, which may end in a comment.
func enclose(expression string) string { return "(" + expression + "\n)" }

func list[T any](items []T, separator string, format func(int, T) string) string {
	texts := make([]string, len(items))
	for i, item := range items {
		texts[i] = format(i, item)
	}
	return strings.Join(texts, separator)
}

func statements(texts ...string) *pgconn.Batch {
	batch := new(pgconn.Batch)
	for _, text := range texts {
		batch.ExecParams(text, nil, nil, nil, nil)
	}
	return batch
}

// emptyRowSQL gives a NULL for each of the table's columns, under the mapping's name for it. Unlike the table, that needs no lock.
func (t *table) emptyRowSQL() (columns []string) {
	for _, name := range t.boundNames() {
		columns = append(columns, fmt.Sprintf("NULL::%s AS %s", t.bound[name].Declared, quote(name)))
	}
	return columns
}

// scopeSQL is what the mapping's expressions see of the table, given its columns.
func (t *table) scopeSQL(columns []string) string {
	// The table's bare name would stand for the whole row, with other audiences' columns. Two columns of that name make it an error.
	if _, isColumn := t.bound[t.Name]; !isColumn {
		columns = append(columns, slices.Repeat([]string{"NULL AS " + quote(t.Name)}, 2)...)
	}
	return fmt.Sprintf("(SELECT %s) %s", strings.Join(columns, ", "), quote(t.Name))
}

// givenSQL is a table of the statement's parameters, one list of texts for each column.
func givenSQL(columns []column) string {
	return fmt.Sprintf("unnest(%s) given(%s)",
		list(columns, ", ", func(i int, _ column) string { return fmt.Sprintf("$%d::text[]", i+1) }),
		list(columns, ", ", func(i int, _ column) string { return fmt.Sprint("v", i) }))
}

// joinedSQL joins the given values, of these types, to some columns of the first node's table.
func joinedSQL(n *node, columns, types []column) string {
	return fmt.Sprintf("%s JOIN %s t%d ON %s", givenSQL(columns), n.table.SQL, n.number, list(columns, " AND ", func(i int, c column) string {
		return fmt.Sprintf("t%d.%s = given.v%d::%s", n.number, quote(c.Name), i, types[i].Type)
	}))
}

func (n *node) onSQL() string {
	return list(n.columns, " AND ", func(i int, c column) string {
		return fmt.Sprintf("t%d.%s = t%d.%s", n.number, quote(c.Name), n.parent.number, quote(n.parentColumns[i].Name))
	})
}

func (n *node) keySQL() string {
	return list(n.table.key(), ", ", func(i int, c column) string { return fmt.Sprintf("t%d.%s AS k%d", n.number, quote(c.Name), i) })
}

// selectSQL gives the key, region, place and these fields of each record that the node makes of the rows with the given keys.
//
// The rows are found first, and OFFSET 0 keeps the mapping's expressions out of that search. So one that fails does so only for its own row.
// Each table's expressions then see that table's columns alone.
func (n *node) selectSQL(fields []field) string {
	key := n.table.key()
	found, from := []string{n.keySQL()}, joinedSQL(n, key, key)
	var scopes, conditions []string
	placed := false // the nearest section that gives a place decides
	for _, link := range n.chain() {
		var columns []string
		for i, name := range link.table.boundNames() {
			found = append(found, fmt.Sprintf("t%d.%s AS c%[1]d_%[3]d", link.number, quote(link.table.bound[name].Name), i))
			columns = append(columns, fmt.Sprintf("found.c%d_%d AS %s", link.number, i, quote(name)))
		}
		values := []string{enclose(cmp.Or(link.Where, "true")) + " AS _shown"}
		if link.parent != nil {
			from += fmt.Sprintf(" JOIN %s t%d ON %s", link.parent.table.SQL, link.parent.number, link.onSQL())
		} else {
			values = append(values, enclose(link.region)+"::text AS _region")
		}
		if link.place != "" && !placed {
			values, placed = append(values, enclose(link.place)+"::text AS _place"), true
		}
		for i := 0; link == n && i < len(fields); i++ {
			values = append(values, fmt.Sprintf("%s AS _f%d", fields[i].sql, i))
		}
		scopes = append(scopes, fmt.Sprintf("LATERAL (SELECT %s FROM %s) e%d", strings.Join(values, ", "), link.table.scopeSQL(columns), link.number))
		conditions = append(conditions, fmt.Sprintf("e%d._shown", link.number))
	}
	return fmt.Sprintf("SELECT %s, _region, _place%s FROM (SELECT %s FROM %s OFFSET 0) found, %s WHERE %s",
		list(key, ", ", func(i int, _ column) string { return fmt.Sprint("found.k", i) }),
		list(fields, "", func(i int, _ field) string { return fmt.Sprint(", _f", i) }),
		strings.Join(found, ", "), from, strings.Join(scopes, ", "), strings.Join(conditions, " AND "))
}

// versionsSQL gives the keys of the rows with the given keys, and the transactions that wrote each and its parents.
func (n *node) versionsSQL() string {
	key, chain := n.table.key(), n.chain()
	from := joinedSQL(n, key, key)
	for _, link := range chain[:len(chain)-1] {
		from += fmt.Sprintf(" LEFT JOIN %s t%d ON %s", link.parent.table.SQL, link.parent.number, link.onSQL())
	}
	writers := list(chain, ", ", func(_ int, link *node) string { return fmt.Sprintf("t%d.xmin", link.number) })
	return fmt.Sprintf("SELECT %s, concat_ws(' ', %s) FROM %s", n.keySQL(), writers, from)
}

// followersSQL gives the keys of the follower's rows that lie below given values of the columns by which child joins its parent.
// It applies no filter, and does not read the parent, which may be gone.
func followersSQL(child, follower *node) string {
	from := joinedSQL(child, child.columns, child.parentColumns)
	chain := follower.chain()
	for _, link := range slices.Backward(chain[:slices.Index(chain, child)]) {
		from += fmt.Sprintf(" JOIN %s t%d ON %s", link.table.SQL, link.number, link.onSQL())
	}
	return fmt.Sprintf("SELECT %s FROM %s", follower.keySQL(), from)
}
