package source

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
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
	Type    *Type
	sql     string
	columns int
}

// Each visits the followers of the parents that have these keys. They cannot be found by keys from before a change of the columns' type.
func (f Followers) Each(ctx context.Context, conn *pgx.Conn, parents []stream.Key, visit func([]Ref) error) (found bool, err error) {
	if len(parents) == 0 {
		return true, nil
	}
	values := make(given, f.columns)
	for _, key := range parents {
		values.add(key.Values())
	}
	err = eachPage(ctx, conn, f.Type.Name, f.sql, values, func(refs []Ref) error {
		found = true
		return visit(refs)
	})
	if !found && CausedByData(err) {
		return false, nil
	}
	return true, err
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
		if follows || w.Type == t || w.Type == nil && w.Followers == nil {
			names = append(names, t.Name)
		}
	}
	return names
}

// EachRow visits every row of the type's table, whether it is published or not.
func (t *Type) EachRow(ctx context.Context, conn *pgx.Conn, visit func([]Ref) error) error {
	return eachPage(ctx, conn, t.Name, fmt.Sprintf("SELECT %s FROM %s t%d", t.nodes[0].keySQL(), t.table.SQL, t.nodes[0].number), nil, visit)
}

// EachID visits the ids that a query gives for a type, whose name is its parameter, as a list of one.
func EachID(ctx context.Context, conn *pgx.Conn, typ, query string, visit func([]Ref) error) error {
	return eachPage(ctx, conn, typ, query, given{{typ}}, visit)
}

// PageRows is the most rows that are visited at once.
const PageRows = 5000

// eachPage visits the keys that a query gives. They wait in PostgreSQL, in a cursor that holds no lock and no snapshot,
// so visit may use the connection.
func eachPage(ctx context.Context, conn *pgx.Conn, typ, query string, values given, visit func([]Ref) error) (err error) {
	cursor := fmt.Sprint("ids_", rand.Uint64()) // visit may open another
	if err := conn.PgConn().ExecParams(ctx, "DECLARE "+cursor+" NO SCROLL CURSOR WITH HOLD FOR "+query, values.encode(conn), nil, binary, nil).Read().Err; err != nil {
		return err
	}
	for more := true; more && err == nil; {
		var refs []Ref
		rows := conn.PgConn().ExecParams(ctx, fmt.Sprintf("FETCH %d FROM %s", PageRows, cursor), nil, nil, nil, nil)
		for rows.NextRow() {
			refs = append(refs, Ref{typ, ID(rows.Values())})
		}
		_, err = rows.Close()
		if err == nil && len(refs) > 0 {
			err = visit(refs)
		}
		more = len(refs) == PageRows
	}
	if err != nil {
		return err
	}
	return conn.PgConn().Exec(ctx, "CLOSE "+cursor).Close()
}

// CausedByData reports whether a statement failed on some value, so that it may succeed for other rows.
func CausedByData(err error) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	if !ok {
		return false
	}
	switch failure.Code[:2] {
	case "20", "21", "22", "23", "2F", "38", "39", "54", "P0": // data exceptions, constraints, limits, and what functions raise
		return true
	}
	// PostGIS says only XX000, and some types call a malformed value a syntax error. The statements themselves have been checked.
	return slices.Contains([]string{"XX000", "42601", "0A000"}, failure.Code)
}
