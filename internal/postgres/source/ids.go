package source

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/grouplog/grouplog/internal/postgres/stream"
)

// Ref names a row by the type and id of its records.
type Ref struct{ Type, ID string }

var (
	escape   = strings.NewReplacer("%", "%25", "/", "%2F")
	unescape = strings.NewReplacer("%25", "%", "%2F", "/")
)

// ID returns the id of the row with this key: its one value, or several with a slash between each two.
func ID[T string | []byte](key []T) string {
	if len(key) == 1 {
		return string(key[0])
	}
	return list(key, "/", func(_ int, value T) string { return escape.Replace(string(value)) })
}

// keyOf is the reverse of ID, for a key of so many columns. It returns nil if no such key has this id.
func keyOf(id string, columns int) []string {
	if columns == 1 {
		return []string{id}
	}
	key := strings.Split(id, "/")
	if len(key) != columns {
		return nil
	}
	for i := range key {
		key[i] = unescape.Replace(key[i])
	}
	return key
}

// given is the parameters of a statement that uses givenSQL.
type given [][]string

func (g given) add(values []string) {
	for i, value := range values {
		g[i] = append(g[i], value)
	}
}

// encode returns the parameters in the binary format.
func (g given) encode(conn *pgx.Conn) [][]byte {
	encoded := make([][]byte, len(g))
	for i, values := range g {
		encoded[i], _ = conn.TypeMap().Encode(pgtype.TextArrayOID, pgx.BinaryFormatCode, values, nil) // texts always encode
	}
	return encoded
}

var binary = []int16{pgx.BinaryFormatCode}

// Followers is the rows of a type that lie below a parent row.
type Followers struct {
	Type *Type
	// Name is the same in every plan of a mapping, and is no type's. With a parent's key as the id, it makes a Ref.
	Name string

	tables  []*table
	sql     string
	columns int
}

// followersOf is for the follower's rows, below the parents of child.
func followersOf(t *Type, child, follower *node) Followers {
	f := Followers{Type: t, Name: fmt.Sprintf("_below-%d-%d", child.number, follower.number), sql: followersSQL(child, follower), columns: len(child.columns)}
	for link := follower; link != child.parent; link = link.parent {
		f.tables = append(f.tables, link.table)
	}
	return f
}

// Followers returns those of that name, or nil.
func (p *Plan) Followers(name string) *Followers {
	for _, w := range p.Watches {
		if at := slices.IndexFunc(w.Followers, func(f Followers) bool { return f.Name == name }); at >= 0 {
			return &w.Followers[at]
		}
	}
	return nil
}

// Parents names the parents that have these keys.
func (f *Followers) Parents(keys []stream.Key) (parents []Ref) {
	for _, key := range keys {
		parents = append(parents, Ref{f.Name, ID(key.Values())})
	}
	return parents
}

// Each visits the followers of some Parents, or ends with a Stall. They cannot be found by keys from before a change of the columns' type.
func (f *Followers) Each(ctx context.Context, conn *pgx.Conn, parents []Ref, visit func([]Ref) error) (found bool, err error) {
	values := make(given, f.columns)
	for _, parent := range parents {
		values.add(keyOf(parent.ID, f.columns))
	}
	c := newCursor(f.Type.Name)
	if err := runLocked(ctx, conn, f.tables, c.declare(conn, f.sql, values)); CausedByData(err) {
		return false, nil
	} else if err != nil {
		return false, f.Type.stall(conn, err)
	}
	return true, c.each(ctx, conn, visit)
}

// Refs returns the rows that the watch's keys name, which leaves out their followers.
func (w *Watch) Refs(keys []stream.Key) (refs []Ref) {
	for _, key := range keys {
		if w.Type != nil {
			refs = append(refs, Ref{w.Type.Name, ID(key.Values())})
		} else if values := key.Values(); w.Followers == nil {
			refs = append(refs, Ref{values[0], values[1]})
		}
	}
	return refs
}

// Types lists the types whose rows the watch can tell of.
func (w *Watch) Types(p *Plan) (names []string) {
	for _, t := range p.Types {
		follows := slices.ContainsFunc(w.Followers, func(f Followers) bool { return f.Type == t })
		if follows || w.Type == t || w.Type == nil && w.Followers == nil && t.Trouble == nil {
			names = append(names, t.Name)
		}
	}
	return names
}

// EachRow visits every row of the type's table, whether it is published or not, or ends with a Stall.
// A row that is written meanwhile may be missed, or be visited twice.
func (t *Type) EachRow(ctx context.Context, conn *pgx.Conn, visit func([]Ref) error) (err error) {
	for block, more := int64(0), true; more && err == nil; more = block > 0 {
		block, err = t.SomeRows(ctx, conn, block, visit)
	}
	return err
}

// SomeRows is a step of EachRow, from a block of the table's file. It returns the block of the next step, or 0 after the last.
// Each step locks the table for a moment only, so a migration with a lock_timeout gets its turn.
func (t *Type) SomeRows(ctx context.Context, conn *pgx.Conn, from int64, visit func([]Ref) error) (next int64, err error) {
	const blocks, fewestOfAPartition = 512, 64
	if t.Trouble != nil {
		return from, &Stall{Type: t, Cause: t.Trouble}
	}
	to, n, c := from+int64(max(blocks/max(len(t.table.Leaves), 1), fewestOfAPartition)), t.nodes[0], newCursor(t.Name)
	keys := fmt.Sprintf("SELECT %s FROM %s t%d WHERE ctid >= '(%d,0)' AND ctid < '(%d,0)'", n.keySQL(), t.table.SQL, n.number, from, to)
	longer := query{
		sql: fmt.Sprintf("SELECT 1 FROM unnest('{%s}'::oid[]) leaf WHERE pg_relation_size(leaf) / current_setting('block_size')::int > %d",
			list(t.table.Leaves, ",", func(_ int, l leaf) string { return fmt.Sprint(l.OID) }), to),
		take: func([][]byte) { next = to },
	}
	if err := runLocked(ctx, conn, []*table{t.table}, longer, c.declare(conn, keys, nil)); err != nil {
		return from, t.stall(conn, err)
	}
	return next, c.each(ctx, conn, visit)
}

// EachID visits the ids that a query of the connector's own tables gives for a type. Its parameter lists the type's name, and any more texts.
func EachID(ctx context.Context, conn *pgx.Conn, typ, query string, visit func([]Ref) error, more ...string) error {
	c := newCursor(typ)
	q := c.declare(conn, query, given{append([]string{typ}, more...)})
	if err := conn.PgConn().ExecParams(ctx, q.sql, q.values, nil, binary, nil).Read().Err; err != nil {
		return err
	}
	return c.each(ctx, conn, visit)
}

// PageRows is the most rows that are visited at once.
const PageRows = 5000

// cursor is keys of a type that wait in PostgreSQL. It holds no lock and no snapshot, so a visit may use the connection, and open another.
type cursor struct{ name, typ string }

func newCursor(typ string) cursor { return cursor{fmt.Sprint("ids_", rand.Uint64()), typ} }

// declare gives no result, and so must be the last of runLocked's queries.
func (c cursor) declare(conn *pgx.Conn, keys string, values given) query {
	return query{sql: "DECLARE " + c.name + " NO SCROLL CURSOR WITH HOLD FOR " + keys, values: values.encode(conn)}
}

func (c cursor) each(ctx context.Context, conn *pgx.Conn, visit func([]Ref) error) (err error) {
	for more := true; more && err == nil; {
		var refs []Ref
		rows := conn.PgConn().ExecParams(ctx, fmt.Sprintf("FETCH %d FROM %s", PageRows, c.name), nil, nil, nil, nil)
		for rows.NextRow() {
			refs = append(refs, Ref{c.typ, ID(rows.Values())})
		}
		_, err = rows.Close()
		if err == nil && len(refs) > 0 {
			err = visit(refs)
		}
		more = len(refs) == PageRows
	}
	return cmp.Or(err, conn.PgConn().Exec(ctx, "CLOSE "+c.name).Close())
}
