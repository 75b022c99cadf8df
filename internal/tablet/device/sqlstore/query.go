package sqlstore

import (
	"bytes"
	"encoding/json"
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device/sqltext"
	"github.com/grouplog/grouplog/internal/tablet/device/versions"
	"github.com/grouplog/grouplog/proto/pb"
)

// restrict lets a connection select from the view and nothing else, so that an app cannot come to depend on the tables beneath it.
func (r *reader) restrict() error {
	if err := r.addSightFunctions(); err != nil {
		return err
	}
	return r.conn.SetAuthorizer(func(action sqlite3.AuthorizerActionCode, table, column, schema, view string) sqlite3.AuthorizerReturnCode {
		if r.unrestricted {
			return sqlite3.AUTH_OK
		}
		switch action {
		case sqlite3.AUTH_SELECT, sqlite3.AUTH_FUNCTION, sqlite3.AUTH_RECURSIVE:
			return sqlite3.AUTH_OK
		case sqlite3.AUTH_READ:
			if r.mayRead(table, column, schema, view) {
				return sqlite3.AUTH_OK
			}
		}
		return sqlite3.AUTH_DENY
	})
}

var errOwnTable = errors.New(`a query may read the view "records", and none of the store's own tables`)

// checkTables refuses the app's SQL if it names a table of the file, of which a count or a join with USING would pass the authorizer.
// A WITH clause or a column may have the same name. So SQLite decides, by compiling the query beneath broken tables of those names.
func (r *reader) checkTables(query string) error {
	lower := strings.ToLower(query)
	named := slices.DeleteFunc(slices.Clone(r.tables), func(table string) bool { return !strings.Contains(lower, table) })
	if sqltext.Qualifies(query, named) {
		return errOwnTable
	}
	var shadows []string
	for _, table := range named {
		if table != "records" {
			shadows = append(shadows, sqlite3.QuoteIdentifier(table)+"(a, b) AS (SELECT 1)")
		}
	}
	if len(shadows) == 0 {
		return nil
	}
	stmt, _, err := r.conn.Prepare("WITH " + strings.Join(shadows, ", ") + " SELECT * FROM (" + sqltext.Nestable(query) + ")")
	if errors.Is(err, sqlite3.ERROR) {
		return errOwnTable
	}
	return errors.Join(err, stmt.Close())
}

// mayRead reports whether a query may read a column, from within a view if that is not "".
func (r *reader) mayRead(table, column, schema, view string) bool {
	switch {
	case table == "json_each" || table == "json_tree" || r.hinted && (table == "unsynced" || view == "unsynced"):
		return true
	case r.sight == nil: // a query that reads no column, such as a count, is reported against the table beneath the view
		return table == "records" || strings.EqualFold(view, "records") || column == ""
	case column == "": // that may also be a table of a WITH clause, so it is left to checkTables
		return true
	}
	return view == sightView || schema == "temp" && (table == "records" || table == sightView)
}

func addFunctions(conn *sqlite3.Conn) error {
	const pure = sqlite3.DETERMINISTIC | sqlite3.INNOCUOUS
	return errors.Join(conn.CreateFunction("field", 2, pure, field), conn.CreateFunction("field_json", 2, pure, fieldJSON), conn.CreateFunction("version", 2, pure, versionOf))
}

// versionOf takes the columns key and fields.
func versionOf(out sqlite3.Context, args ...sqlite3.Value) {
	out.ResultText(versions.Text(record.Record{Key: record.Key(args[0].RawBlob()), Body: args[1].RawBlob()}))
}

// fieldJSON is a field exactly as it is stored, also a number that SQL would round.
func fieldJSON(out sqlite3.Context, args ...sqlite3.Value) {
	if f := record.Body(args[0].RawBlob()).Get(args[1].Text()); f.Kind == pb.Field_JSON {
		out.ResultText(string(f.Value))
	}
}

// field is a field as an SQL value. Indexes hold its results, so they may change only with the file's format.
func field(out sqlite3.Context, args ...sqlite3.Value) {
	name := args[1].Text()
	f := record.Body(args[0].RawBlob()).Get(name)
	switch value := bytes.TrimSpace(f.Value); {
	case f.Kind == pb.Field_BYTES:
		out.ResultBlob(blob(f.Value))
	case len(value) == 0 || value[0] == 'n':
		out.ResultNull()
	case value[0] == 't' || value[0] == 'f':
		out.ResultBool(value[0] == 't')
	case value[0] == '{' || value[0] == '[':
		out.ResultText(string(value))
	case value[0] == '"':
		var text string
		_ = json.Unmarshal(value, &text) // damage shows as a digest mismatch, not here
		out.ResultText(text)
	default:
		if n, err := strconv.ParseInt(string(value), 10, 64); err == nil {
			out.ResultInt64(n)
		} else if !bytes.ContainsAny(value, ".eE") {
			out.ResultText(string(value)) // SQL has no such integer, and two of them must not round to one
		} else {
			x, _ := strconv.ParseFloat(string(value), 64) // out of range is infinite
			out.ResultFloat(x)
		}
	}
}
