// Package source reads records from PostgreSQL. It binds a mapping to the catalog, and makes the queries that say what
// some rows now publish, and which rows follow a changed one. PostgreSQL evaluates every filter, join and expression.
package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/grouplog/grouplog/internal/postgres/mapping"
	"github.com/grouplog/grouplog/internal/postgres/stream"
)

// Plan is a mapping, bound to the tables as they are.
type Plan struct {
	Types   []*Type // verdicts come last
	Watches []Watch
	// Notes tell where the tables no longer match the mapping's names, and which rows may reach only one of their crews.
	Notes []string
	// Unshared is the note on a type whose rows are sure to be shared in the end, as the customers of orders are.
	Unshared error

	tables map[string]*table // by the mapping's name
	names  map[string][]string
	nodes  []*node
	marks  bool // records say which requests they include
	strict bool // every column must exist
}

// Type is the records of one type. They come from one table, and their ids are its primary key.
type Type struct {
	Name string
	// Label is the name by which the mapping knows it: its own, or that of the type whose files it keeps.
	Label string
	// Follows is set if some of its rows take their place from another table's.
	Follows bool
	// Trouble says why the schema does not let it be published. It is then neither watched nor read.
	Trouble error
	// Fingerprint changes when its records may have changed without a word in the stream.
	Fingerprint string

	table *table
	nodes []*node
}

// Watch is columns to watch in the stream, and what their values mean. With neither Type nor Followers, they are a record's type and id.
type Watch struct {
	stream.Watch
	Type      *Type       // they are its key
	Followers []Followers // they join a parent row to these
}

// node is one section of the mapping.
type node struct {
	*mapping.Rows
	number int
	// region and place are its own expressions. One that is empty is left to its parent.
	region, place string
	parent        *node
	table         *table
	// Each of columns equals the parent's column at the same index of parentColumns.
	columns, parentColumns []column
	fields                 []field // in order of name
	recordsSQL, placesSQL  string
	trouble                error // with where its rows go, which its related rows share
}

// chain lists the node and its ancestors.
func (n *node) chain() (nodes []*node) {
	for ; n != nil; n = n.parent {
		nodes = append(nodes, n)
	}
	return nodes
}

// Load binds a mapping to the catalog, and locks none of its tables. was is an earlier plan's Bindings.
// Without them, every name must be right. With them, what is wrong is the Trouble of the types that it concerns.
func Load(ctx context.Context, conn *pgx.Conn, m *mapping.Mapping, was map[string]Binding) (*Plan, error) {
	p := &Plan{tables: map[string]*table{}, names: map[string][]string{}, marks: m.Answered() != nil, strict: was == nil}
	roots := slices.Clone(m.Publish)
	if p.marks {
		roots = append(roots, verdicts)
		p.names[marksTable] = marksColumns
	}
	for i := range roots {
		p.addNames(&roots[i].Rows, roots[i].Region, roots[i].Place)
	}
	for _, name := range slices.Sorted(maps.Keys(p.names)) {
		t, err := loadTable(ctx, conn, name, p.names[name], was[name])
		if err != nil {
			return nil, fmt.Errorf("table %s: %w", name, err)
		}
		p.tables[name] = t
		for _, known := range t.boundNames() {
			if now := t.bound[known].Name; now != known && t.checkNames(known) == nil {
				p.Notes = append(p.Notes, fmt.Sprintf("table %s: the column %s has been renamed to %s, and is still published under its old name", name, known, now))
			}
		}
	}
	for i := range roots {
		if err := p.addNode(ctx, conn, &node{Rows: &roots[i].Rows, region: roots[i].Region, place: cmp.Or(roots[i].Place, "''")}, nil); err != nil {
			return nil, err
		}
		if i == len(m.Publish)-1 {
			if err := p.addKeepers(ctx, conn); err != nil {
				return nil, err
			}
		}
	}
	if err := p.Trouble(); err != nil && p.strict {
		return nil, err
	}
	p.addWatches()
	p.noteSharing()
	return p, nil
}

// addNames collects, for each table, the words that may name its columns.
func (p *Plan) addNames(rows *mapping.Rows, expressions ...string) {
	names := slices.Concat(rows.Columns, identifiers(slices.AppendSeq(append(expressions, rows.Where), maps.Values(rows.Fields))...))
	for i, related := range rows.Related {
		names = slices.AppendSeq(names, maps.Values(related.On))
		p.names[related.Table] = slices.AppendSeq(p.names[related.Table], maps.Keys(related.On))
		p.addNames(&rows.Related[i].Rows, related.Place)
	}
	p.names[rows.Table] = append(p.names[rows.Table], names...)
}

// addNode adds a section and its related ones. It fails only if the connection does.
func (p *Plan) addNode(ctx context.Context, conn *pgx.Conn, n *node, on map[string]string) error {
	n.number, n.table = len(p.nodes), p.tables[n.Table]
	p.nodes = append(p.nodes, n)
	ofTable := func(err error) error {
		if err != nil {
			err = fmt.Errorf("table %s: %w", n.Table, err)
		}
		return err
	}
	if n.parent != nil {
		n.trouble = n.parent.trouble
	}
	if n.trouble == nil {
		n.trouble = ofTable(n.route(ctx, conn, on))
	}
	trouble := n.trouble
	if n.Type != "" {
		t := p.Type(n.Type)
		if t == nil {
			t = &Type{Name: n.Type, Label: n.Type, table: n.table}
			p.Types = append(p.Types, t)
		}
		t.nodes, t.Follows = append(t.nodes, n), t.Follows || n.parent != nil
		if trouble == nil {
			trouble = ofTable(p.addRecords(ctx, conn, t, n))
		}
		t.Trouble = cmp.Or(t.Trouble, trouble)
	}
	if trouble != nil && (conn.IsClosed() || ctx.Err() != nil) {
		return trouble
	}
	for i, related := range n.Related {
		if err := p.addNode(ctx, conn, &node{Rows: &n.Related[i].Rows, place: related.Place, parent: n}, related.On); err != nil {
			return err
		}
	}
	return nil
}

// route binds and checks all that decides whether the node's rows are published, and where.
func (n *node) route(ctx context.Context, conn *pgx.Conn, on map[string]string) error {
	if n.table.trouble != "" {
		return errors.New(n.table.trouble)
	}
	for _, name := range slices.Sorted(maps.Keys(on)) {
		own, found := n.table.bound[name]
		parents, parentHas := n.parent.table.bound[on[name]]
		if !found || !parentHas {
			return fmt.Errorf("it needs a column %s, and its parent %s a column %s", name, n.parent.Table, on[name])
		}
		if err := cmp.Or(n.table.checkNames(name), n.parent.table.checkNames(on[name]), n.parent.table.checkIdentity(parents)); err != nil {
			return err
		}
		n.columns, n.parentColumns = append(n.columns, own), append(n.parentColumns, parents)
	}
	return n.checkExpressions(ctx, conn, n.Where, n.region, n.place)
}

func (p *Plan) addRecords(ctx context.Context, conn *pgx.Conn, t *Type, n *node) error {
	key := n.table.key()
	if len(key) == 0 {
		return errors.New("it needs a primary key, which becomes its records' id")
	}
	if t.table.OID != n.table.OID {
		return fmt.Errorf("the type %s already comes from %s, whose ids may be the same", t.Name, t.table.SQL)
	}
	if err := cmp.Or(n.table.checkIdentity(key...), n.table.checkNames(n.Columns...)); err != nil {
		return err
	}
	if err := n.checkExpressions(ctx, conn, slices.Sorted(maps.Values(n.Fields))...); err != nil {
		return err
	}
	expressions := map[string]string{}
	maps.Copy(expressions, n.Fields)
	for _, name := range n.Columns {
		if _, found := n.table.bound[name]; found {
			expressions[name] = quote(name)
		} else if p.strict {
			return fmt.Errorf("there is no column %q", name)
		} else {
			p.Notes = append(p.Notes, fmt.Sprintf("table %s: the column %s has been dropped, and its field is left out", n.Table, name))
		}
	}
	if err := n.describeFields(ctx, conn, expressions); err != nil {
		return err
	}
	n.recordsSQL, n.placesSQL = n.selectSQL(n.fields), n.selectSQL(nil)
	return nil
}

// addWatches watches the keys of the types that have no trouble, and the columns by which they join their parents.
func (p *Plan) addWatches() {
	below := map[*node][]Followers{}
	for _, t := range p.Types {
		if t.Trouble != nil {
			continue
		}
		watch := t.table.watch(t.table.key())
		watch.Type, t.Fingerprint = t, t.fingerprint()
		p.Watches = append(p.Watches, watch)
		for _, n := range t.nodes {
			for child := n; child.parent != nil; child = child.parent {
				below[child] = append(below[child], followersOf(t, child, n))
			}
		}
	}
	for _, child := range p.nodes {
		if below[child] != nil {
			watch := child.parent.table.watch(child.parentColumns)
			watch.Followers = below[child]
			p.Watches = append(p.Watches, watch)
		}
	}
	if p.marks {
		p.Watches = append(p.Watches, Watch{Watch: stream.Watch{Relations: []uint32{p.tables[marksTable].OID}, Columns: marksColumns}})
	}
}

func (t *table) watch(columns []column) (w Watch) {
	for _, l := range t.Leaves {
		w.Relations = append(w.Relations, l.OID)
	}
	for _, c := range columns {
		w.Columns = append(w.Columns, c.Name)
	}
	return w
}

// Type returns the type of that name. If the plan does not publish it, that is nil.
func (p *Plan) Type(name string) *Type {
	if at := slices.IndexFunc(p.Types, func(t *Type) bool { return t.Name == name }); at >= 0 {
		return p.Types[at]
	}
	return nil
}

// TypeNames lists the types that only the connector may write.
func (p *Plan) TypeNames() (names []string) {
	for _, t := range p.Types {
		names = append(names, t.Name)
	}
	return names
}

// Trouble returns the first type's that has one.
func (p *Plan) Trouble() (err error) {
	for _, t := range p.Types {
		err = cmp.Or(err, t.Trouble)
	}
	return err
}

// Depth is the most parents that a section has above it.
func (p *Plan) Depth() (depth int) {
	for _, n := range p.nodes {
		depth = max(depth, len(n.chain())-1)
	}
	return depth
}

// tables lists those from which the type is read: its own, and its parents'.
func (t *Type) tables() (tables []*table) {
	for _, n := range t.nodes {
		for _, link := range n.chain() {
			if !slices.Contains(tables, link.table) {
				tables = append(tables, link.table)
			}
		}
	}
	return tables
}
