package source

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

// Publication is the name of the connector's publication.
const Publication = "grouplog"

// Binding is what a table's name, and those of its columns, last stood for. It counts for as long as that exists, so a rename changes nothing, even if the name is used again.
type Binding struct {
	OID     uint32           `json:"oid"`
	Columns map[string]int16 `json:"columns"`
}

// table is what the catalog says of a table.
type table struct {
	OID       uint32
	SQL       string // its present name, qualified and quoted
	Name      string // alone, as in the mapping's expressions
	Kind      string
	Inherits  bool
	Replaced  bool   // it has been renamed, and another table has its name
	Attached  string // changes when a partition is attached, even one that was there before
	Functions string // changes with the customer's immutable functions, if the mapping may call one
	Columns   []column
	Leaves    []leaf // those that hold its rows: itself, or its partitions

	bound map[string]column // the columns that the mapping may use, by the name that it has for them
}

type column struct {
	Name   string
	Number int16
	Type   string // for a cast that takes every value: without a domain, length or precision
	Shape  string // changes with anything that changes how its values read
	Key    int    // its place in the primary key, from 1, or 0
}

type leaf struct {
	OID      uint32
	SQL      string
	Logged   bool
	File     uint32   // a new one tells of a rewrite, which changes values and streams nothing
	Member   uint32   // its entry in the publication, or 0
	Virtual  bool     // its replica identity has a virtual generated column
	Identity []string // the columns whose old values a change shows
}

const tableQuery = `
WITH RECURSIVE root AS (SELECT coalesce((SELECT oid FROM pg_class WHERE oid = $2), to_regclass($1)::oid) AS oid),
tree AS (SELECT oid FROM root UNION ALL SELECT i.inhrelid FROM pg_inherits i JOIN tree ON i.inhparent = tree.oid WHERE NOT i.inhdetachpending)
SELECT json_build_object('OID', c.oid::int8, 'SQL', format('%s.%I', c.relnamespace::regnamespace, c.relname), 'Kind', c.relkind,
  'Name', (SELECT names[cardinality(names)] FROM parse_ident($1) names),
  'Replaced', EXISTS (SELECT FROM pg_class n WHERE n.oid = to_regclass($1) AND n.oid <> c.oid AND n.relkind IN ('r', 'p')),
  'Attached', (SELECT md5(string_agg(i.xmin::text, ' ' ORDER BY i.inhrelid)) FROM tree JOIN pg_inherits i ON i.inhrelid = tree.oid),
  'Functions', (SELECT md5(string_agg(f.prosrc || coalesce(f.prosqlbody::text, ''), ' ' ORDER BY f.oid)) FROM pg_proc f
    WHERE f.oid >= 16384 AND f.provolatile = 'i' AND EXISTS (SELECT FROM pg_proc WHERE oid >= 16384 AND proname = ANY ($4::text[]::name[]))),
  'Inherits', c.relkind = 'r' AND (SELECT count(*) > 1 FROM tree),
  'Columns', (SELECT json_agg(json_build_object('Name', a.attname, 'Number', a.attnum, 
      'Type', (WITH RECURSIVE base(oid, under) AS (SELECT t.oid, t.typbasetype UNION ALL SELECT b.oid, b.typbasetype FROM base JOIN pg_type b ON b.oid = under)
        SELECT format_type(oid, -1) FROM base WHERE under = 0) || CASE WHEN a.attcollation IN (0, 100) THEN '' ELSE ' COLLATE ' || a.attcollation::regcollation END,
      'Shape', concat_ws(' ', a.attnum, a.atttypid, a.atttypmod, a.attcollation,
        (WITH RECURSIVE part(oid) AS (SELECT t.oid UNION SELECT unnest(ARRAY[p.typelem, p.typbasetype] ||
            ARRAY(SELECT m.atttypid FROM pg_attribute m WHERE m.attrelid = p.typrelid AND m.attnum > 0)) FROM part JOIN pg_type p USING (oid))
          SELECT json_agg(ARRAY(SELECT e.enumlabel FROM pg_enum e WHERE e.enumtypid = p.oid ORDER BY e.oid) ||
            ARRAY(SELECT m.attname FROM pg_attribute m WHERE m.attrelid = p.typrelid AND m.attnum > 0 ORDER BY m.attnum) ORDER BY p.oid) FROM part JOIN pg_type p USING (oid))),
      'Key', (SELECT array_position(k.conkey, a.attnum) FROM pg_constraint k WHERE k.conrelid = c.oid AND k.contype = 'p')) ORDER BY a.attnum)
    FROM pg_attribute a JOIN pg_type t ON t.oid = a.atttypid WHERE a.attrelid = c.oid AND a.attnum > 0 AND NOT a.attisdropped),
  'Leaves', (SELECT json_agg(json_build_object('OID', l.oid::int8, 'SQL', format('%s.%I', l.relnamespace::regnamespace, l.relname),
      'Logged', l.relkind = 'r' AND l.relpersistence = 'p', 'File', l.relfilenode::int8,
      'Virtual', l.relreplident = 'f' AND EXISTS (SELECT FROM pg_attribute a WHERE a.attrelid = l.oid AND a.attgenerated = 'v'),
      'Member', (SELECT r.oid::int8 FROM pg_publication_rel r JOIN pg_publication p ON p.oid = r.prpubid WHERE p.pubname = $3 AND r.prrelid = c.oid),
      'Identity', (SELECT json_agg(a.attname ORDER BY a.attnum) FROM pg_attribute a
        WHERE a.attrelid = l.oid AND a.attnum > 0 AND NOT a.attisdropped AND a.attgenerated = '' AND (l.relreplident = 'f' OR EXISTS (
          SELECT FROM pg_index i WHERE i.indrelid = l.oid AND i.indimmediate AND a.attnum = ANY ((i.indkey::int2[])[:i.indnkeyatts - 1])
            AND CASE l.relreplident WHEN 'd' THEN i.indisprimary WHEN 'i' THEN i.indisreplident END)))) ORDER BY l.oid)
    FROM tree JOIN pg_class l USING (oid) WHERE l.relkind <> 'p'))
FROM root JOIN pg_class c USING (oid)`

// loadTable reads a table from the catalog, and binds those of these names that are, or were, its columns.
func loadTable(ctx context.Context, conn *pgx.Conn, name string, names []string, was Binding) (*table, error) {
	t := new(table)
	err := conn.QueryRow(ctx, tableQuery, name, was.OID, Publication, names).Scan(t)
	switch {
	case errors.Is(err, pgx.ErrNoRows):
		return nil, errors.New("there is no such table")
	case err != nil:
		return nil, err
	case t.Kind != "r" && t.Kind != "p":
		return nil, errors.New("it is not a table, so PostgreSQL does not stream its changes")
	case t.Replaced:
		return nil, fmt.Errorf("it has been renamed to %s, and another table has its name: run `grouplog postgres init` to publish the one that the configuration names", t.SQL)
	case t.Inherits:
		return nil, errors.New("other tables inherit from it, so its key is not unique: publish those under types of their own")
	}
	for _, l := range t.Leaves {
		if !l.Logged {
			return nil, fmt.Errorf("%s is unlogged or foreign, so PostgreSQL does not stream its changes", l.SQL)
		}
		if l.Virtual {
			return nil, fmt.Errorf("%s has REPLICA IDENTITY FULL and a virtual generated column, so PostgreSQL would refuse its updates if it were published", l.SQL)
		}
	}
	t.bound = map[string]column{}
	for _, name := range names {
		at := slices.IndexFunc(t.Columns, func(c column) bool { return was.OID == t.OID && c.Number == was.Columns[name] })
		if at < 0 {
			at = slices.IndexFunc(t.Columns, func(c column) bool { return c.Name == name })
		}
		if at >= 0 {
			t.bound[name] = t.Columns[at]
		}
	}
	return t, nil
}

func (t *table) binding() Binding {
	b := Binding{OID: t.OID, Columns: map[string]int16{}}
	for name, c := range t.bound {
		b.Columns[name] = c.Number
	}
	return b
}

func (t *table) boundNames() []string { return slices.Sorted(maps.Keys(t.bound)) }

func (t *table) key() []column {
	key := slices.DeleteFunc(slices.Clone(t.Columns), func(c column) bool { return c.Key == 0 })
	slices.SortFunc(key, func(a, b column) int { return a.Key - b.Key })
	return key
}

// checkIdentity fails unless every change shows the old values of these columns.
// It also keeps a table with no replica identity out of the publication, where PostgreSQL would refuse its owner's updates.
func (t *table) checkIdentity(columns []column) error {
	for _, l := range t.Leaves {
		for _, c := range columns {
			if !slices.Contains(l.Identity, c.Name) {
				return fmt.Errorf("a change to %s does not show what its column %s was. That takes a column which is not generated, and either "+
					"a primary key with it that is not deferrable, or ALTER TABLE %[1]s REPLICA IDENTITY FULL", l.SQL, c.Name)
			}
		}
	}
	return nil
}

// shape changes when the table's rows may have changed without a word in the stream.
func (t *table) shape() string {
	var b strings.Builder
	fmt.Fprintln(&b, t.OID, t.Attached, t.Functions)
	for _, name := range t.boundNames() {
		fmt.Fprintf(&b, " %q %q", name, t.bound[name].Shape)
	}
	for _, c := range t.key() {
		fmt.Fprintf(&b, " %q", c.Shape)
	}
	for _, l := range t.Leaves {
		fmt.Fprint(&b, " ", l.OID, l.File, l.Member)
	}
	return b.String()
}

var word = regexp.MustCompile(`'[^']*'|"(?:[^"]|"")+"|[\pL_][\pL\pN_$]*`)

// identifiers returns the words of an SQL expression, among which are the columns that it uses.
func identifiers(expression string) (names []string) {
	for _, w := range word.FindAllString(expression, -1) {
		switch w[0] {
		case '\'':
		case '"':
			names = append(names, strings.ReplaceAll(w[1:len(w)-1], `""`, `"`))
		default:
			names = append(names, strings.ToLower(w), w) // PostgreSQL folds only ASCII letters
		}
	}
	return names
}

func quote(name string) string { return pgx.Identifier{name}.Sanitize() }
