package dbfile

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"
)

// schema is what a file says of its tables. Without it no row can be found, so a copy lies beside the file.
type schema struct {
	Header
	Objects []object // in the order in which they were made
}

type object struct {
	Kind, Name, Table string
	Root              int64
	SQL               string
}

// readSchema leaves out SQLite's tables of statistics, which no statement can create.
func readSchema(conn *sqlite3.Conn) (s schema, err error) {
	err = query(conn, "SELECT application_id, user_version FROM pragma_application_id, pragma_user_version", func(r *sqlite3.Stmt) {
		s.Header = Header{r.ColumnInt64(0), r.ColumnInt64(1)}
	})
	return s, cmp.Or(err, query(conn, "SELECT type, name, tbl_name, rootpage, sql FROM sqlite_schema WHERE sql IS NOT NULL AND name NOT GLOB 'sqlite_stat*' ORDER BY rowid", func(r *sqlite3.Stmt) {
		s.Objects = append(s.Objects, object{r.ColumnText(0), r.ColumnText(1), r.ColumnText(2), r.ColumnInt64(3), r.ColumnText(4)})
	}))
}

func query(conn *sqlite3.Conn, sql string, visit func(*sqlite3.Stmt)) (err error) {
	defer Catch(&err)
	stmt, _, err := conn.Prepare(sql)
	if err != nil {
		return err
	}
	for stmt.Step() {
		visit(stmt)
	}
	return cmp.Or(stmt.Err(), stmt.Close())
}

// KeepSchema brings the copy of the list of tables up to date. Call it after a change that may have moved a table's root page.
// The copy is not encrypted, so it leaves out the objects whose names have this prefix.
func (f File) KeepSchema(conn *sqlite3.Conn, private string) {
	s, err := readSchema(conn)
	if err != nil {
		return
	}
	s.Objects = slices.DeleteFunc(s.Objects, func(o object) bool { return private != "" && strings.HasPrefix(o.Name, private) })
	text, _ := json.Marshal(s)
	if kept, _ := os.ReadFile(f.Path + schemaSuffix); !bytes.Equal(kept, text) {
		_ = os.WriteFile(f.Path+schemaSuffix, text, 0o600) // one that is cut short does not parse, and the next opening writes it again
	}
}

var errNoSchema = errors.New("the list of its tables is damaged")

// findTables opens a view in which the tables can be read. If their list is damaged, it goes by the copy,
// or else by the list as it reads with no regard to checksums.
func (f File) findTables(im *image, commit logView) (*view, schema, error) {
	var kept schema
	text, _ := os.ReadFile(f.Path + schemaSuffix)
	hasCopy := json.Unmarshal(text, &kept) == nil
	for _, way := range []struct{ possible, blank, lenient bool }{{possible: true}, {possible: hasCopy, blank: true}, {possible: true, lenient: true}} {
		if !way.possible || im.senseless {
			continue
		}
		v, err := f.openView(im, commit, way.blank)
		if err != nil {
			continue
		}
		found := kept
		if way.blank {
			err = v.restoreTables(kept)
		} else {
			v.lenient = way.lenient
			found, err = readSchema(v.conn)
			v.lenient = false
		}
		if err == nil {
			return v, found, nil
		}
		v.end()
		if errors.Is(err, ErrPanicked) {
			return nil, schema{}, err
		}
	}
	return nil, schema{}, errNoSchema
}

// restoreTables writes the tables into an empty list. Reading them needs no index.
func (v *view) restoreTables(s schema) (err error) {
	defer Catch(&err)
	script := "PRAGMA journal_mode = MEMORY; PRAGMA writable_schema = ON;"
	for _, o := range s.Objects {
		if o.Kind == "table" {
			v.size = max(v.size, uint32(o.Root)) // the file may have been cut short, and the missing pages read as damaged
			script += fmt.Sprintf("INSERT INTO sqlite_schema VALUES ('table', %[1]s, %[1]s, %d, %s);", sqlite3.Quote(o.Name), o.Root, sqlite3.Quote(o.SQL))
		}
	}
	return v.conn.Exec(script + "PRAGMA writable_schema = RESET")
}
