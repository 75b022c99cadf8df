// Package mapping reads the connector's configuration: which tables and rows of PostgreSQL become which records.
package mapping

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"maps"
	"os"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/request"
)

// Config is a configuration file.
type Config struct {
	// Database is a connection string. What it leaves out comes from the PG* variables and the password file, as for psql.
	Database string `toml:"database"`
	Mapping
}

// Mapping is the part that all of a database's connectors must agree on. So it is stored there, as JSON.
type Mapping struct {
	Publish  []Publish `toml:"publish" json:"publish"`
	Requests *Requests `toml:"requests" json:"requests,omitempty"`
	// Closed is what Requests was, once that has been taken out. Offline tablets still need the verdicts and the marks.
	Closed *Requests `toml:"-" json:"closed,omitempty"`
}

// Answered returns Requests or Closed, or nil if the database gives no verdicts.
func (m *Mapping) Answered() *Requests { return cmp.Or(m.Requests, m.Closed) }

// Publish gives the rows of a table to one audience. Region and Place are SQL expressions over a row.
type Publish struct {
	Rows
	Region string `toml:"region" json:"region"`
	Place  string `toml:"place" json:"place,omitempty"`
}

// Related is rows that take the region and place of their parent row, and are published only while it is.
type Related struct {
	Rows
	On map[string]string `toml:"on" json:"on"` // each of these columns equals that of the parent
	// Place is an SQL expression over their own row, in place of the parent's. It is for rows that several parents share.
	Place string `toml:"place" json:"place,omitempty"`
}

// Rows chooses rows and columns of a table.
type Rows struct {
	Table   string            `toml:"table" json:"table"`
	Type    string            `toml:"type" json:"type,omitempty"` // without one, the rows only guide their related rows
	Where   string            `toml:"where" json:"where,omitempty"`
	Columns []string          `toml:"columns" json:"columns,omitempty"`
	Fields  map[string]string `toml:"fields" json:"fields,omitempty"` // further fields, by SQL expression
	Related []Related         `toml:"related" json:"related,omitempty"`
}

// Requests says how tablets' requests are applied.
type Requests struct {
	Function string `toml:"function" json:"function"`
	KeepDays *int   `toml:"keep_days" json:"keep_days,omitempty"`
	// Connections is each connector's own affair, so it is not stored.
	Connections *int `toml:"connections" json:"-"`
}

// Concurrency is how many requests may run at a time. r may be nil.
//
// More than one gains a factor of about two with a quick function, and nearly the number of connections with one that waits: 25 on 32.
// It is off by default because a request then reads as of its start. If the application locks a row without changing it, in order to guard
// others, a request that gets that lock next misses the application's work, and nothing in PostgreSQL tells. Raise it once one connection
// falls behind, if the application has no such lock or updates that row too. See journal/postgres-parallel.md, "Why the default is one".
func (r *Requests) Concurrency() int {
	if r == nil || r.Connections == nil {
		return 1
	}
	return *r.Connections
}

const day = 24 * time.Hour

// Keep is how long a request and its verdict stay in the cluster.
func (r *Requests) Keep() time.Duration {
	if r.KeepDays == nil {
		return 35 * day
	}
	return time.Duration(*r.KeepDays) * day
}

func (r *Requests) check() error {
	const fewestDays, mostDays = int(request.Patience/day) + 1, 3650
	const mostConnections = 256
	switch {
	case r.Function == "":
		return errors.New("[requests] needs the name of the function that applies them")
	case r.KeepDays != nil && (*r.KeepDays < fewestDays || *r.KeepDays > mostDays):
		return fmt.Errorf("keep_days must be from %d to %d", fewestDays, mostDays)
	case r.Concurrency() < 1 || r.Concurrency() > mostConnections:
		return fmt.Errorf("connections must be from 1 to %d", mostConnections)
	}
	return nil
}

// Load reads and checks a configuration file.
func Load(path string) (*Config, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	config, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return config, nil
}

// Parse reads and checks a configuration.
func Parse(text []byte) (*Config, error) {
	if !utf8.Valid(text) {
		return nil, errors.New("the file is not UTF-8: save it in that encoding")
	}
	var c Config
	err := toml.NewDecoder(bytes.NewReader(bytes.TrimPrefix(text, []byte("\ufeff")))).DisallowUnknownFields().Decode(&c)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return nil, fmt.Errorf("line %d: there is no setting %s", line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if malformed, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := malformed.Position() // the lines around it are not shown, since one may hold a password
		return nil, fmt.Errorf("line %d: %w", line, err)
	}
	if err != nil {
		return nil, err
	}
	return &c, c.check()
}

// All yields every choice of rows, parents first.
func (m *Mapping) All() iter.Seq[*Rows] {
	return func(yield func(*Rows) bool) {
		var visit func(r *Rows) bool
		visit = func(r *Rows) bool {
			more := yield(r)
			for i := 0; more && i < len(r.Related); i++ {
				more = visit(&r.Related[i].Rows)
			}
			return more
		}
		for i := range m.Publish {
			if !visit(&m.Publish[i].Rows) {
				return
			}
		}
	}
}

// Published lists the types that rows become.
func (m *Mapping) Published() (types []string) {
	for rows := range m.All() {
		if rows.Type != "" && !slices.Contains(types, rows.Type) {
			types = append(types, rows.Type)
		}
	}
	return types
}

func (m *Mapping) check() error {
	if len(m.Publish) == 0 {
		return errors.New("there is no [[publish]] section")
	}
	if m.Requests != nil {
		if err := m.Requests.check(); err != nil {
			return err
		}
	}
	for _, p := range m.Publish {
		if p.Region == "" {
			return fmt.Errorf(`table %q needs a region: a column, or an SQL expression such as "'north'"`, p.Table)
		}
	}
	for rows := range m.All() {
		if rows.Table == "" {
			return errors.New("each section needs a table")
		}
		if err := rows.check(); err != nil {
			return fmt.Errorf("table %q: %w", rows.Table, err)
		}
	}
	return nil
}

func (r *Rows) check() error {
	for _, related := range r.Related {
		if len(related.On) == 0 {
			return fmt.Errorf(`its related table %q needs the columns that join them, such as on = { order_id = "id" }`, related.Table)
		}
	}
	names := slices.Concat(r.Columns, slices.Sorted(maps.Keys(r.Fields)))
	switch {
	case r.Type == "" && (len(names) > 0 || len(r.Related) == 0):
		return errors.New("it needs a type")
	case r.Type == "":
		return nil
	case len(names) == 0:
		return errors.New("list the columns that may leave the database")
	case strings.HasPrefix(r.Type, "_") && r.Type != record.NeedType:
		return errors.New("types that start with _ are the connector's own")
	}
	for i, name := range names {
		if err := record.CheckName("field name", name); err != nil {
			return err
		}
		if name == request.MarksField {
			return fmt.Errorf("the field %s is the connector's own", name)
		}
		if slices.Contains(names[:i], name) {
			return fmt.Errorf("the field %q is given twice", name)
		}
	}
	return record.CheckName("type", r.Type)
}
