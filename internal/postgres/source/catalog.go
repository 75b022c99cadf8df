package source

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"
)

// Binding is what a table's name, and those of its columns, last stood for. It counts for as long as that exists, so a rename changes nothing.
// If another table or column takes the name meanwhile, only the operator knows which is meant.
type Binding struct {
	OID     uint32           `json:"oid"`
	Columns map[string]int16 `json:"columns"`
	// Awaited is the table's Member.Entry, once the transactions that wrote to it before that have ended.
	Awaited uint64 `json:"awaited,omitempty"`
}

// table is what the catalog says of a table.
type table struct {
	OID         uint32
	SQL         string // its present name, qualified and quoted
	Name        string // alone, as in the mapping's expressions
	Kind        string
	Inherits    bool
	Partition   bool
	Replaced    bool      // another table has its name, after a rename or in the search_path
	Attached    string    // changes when a partition is attached, even one that was there before
	Definitions string    // see definitionsSQL
	Mentioned   []uint32  // the tables that those name, but for extensions' own
	Unique      [][]int16 // the columns of each unique index
	Narrowed    bool      // the publication leaves out some kind of change
	Edition     uint32    // the version of the publication's own row, which tells of a narrowing even once that has been undone
	Filtered    bool      // it leaves out some of this table's rows or columns
	Member      uint32    // its entry in the publication, or 0
	Full        bool      // it has REPLICA IDENTITY FULL
	Columns     []column
	Leaves      []leaf // those that hold its rows: itself, or its partitions

	bound   map[string]column // the columns that the mapping may use, by the name that it has for them
	mapped  string            // the mapping's name for it
	binding Binding
	trouble string // why nothing can be read from it
}

type column struct {
	Name     string
	Number   int16
	Version  string // of its row in the catalog
	TypeOID  uint32
	Declared string // its type as the table has it
	Type     string // for a cast that takes every value: without a domain, length or precision
	Shape    string // changes with anything that changes how its values read
	Key      int    // its place in the primary key, from 1, or 0
}

type leaf struct {
	OID      uint32
	SQL      string
	Logged   bool
	File     uint32 // a new one tells of a rewrite, which changes values and streams nothing
	Full     bool
	Virtual  bool     // its replica identity has a virtual generated column
	Identity []string // the columns whose old values a change shows
}

const tableQuery = `
WITH RECURSIVE root AS (SELECT coalesce((SELECT oid FROM pg_class WHERE oid = $2), to_regclass($1)::oid) AS oid),
tree AS (SELECT oid FROM root UNION ALL SELECT i.inhrelid FROM pg_inherits i JOIN tree ON i.inhparent = tree.oid WHERE NOT i.inhdetachpending)
SELECT json_build_object('OID', c.oid::int8, 'SQL', format('%s.%I', c.relnamespace::regnamespace, c.relname), 'Kind', c.relkind, 'Partition', c.relispartition,
  'Name', (SELECT names[cardinality(names)] FROM parse_ident($1) names),
  'Replaced', EXISTS (SELECT FROM pg_class n WHERE n.oid = to_regclass($1) AND n.oid <> c.oid AND n.relkind IN ('r', 'p')),
  'Attached', (SELECT md5(string_agg(i.xmin::text, ' ' ORDER BY i.inhrelid)) FROM tree JOIN pg_inherits i ON i.inhrelid = tree.oid),
  'Definitions', definitions.sum, 'Mentioned', definitions.tables, 'Full', c.relreplident = 'f',
  'Unique', (SELECT json_agg((indkey::int2[])[:indnkeyatts - 1] ORDER BY indkey::text) FROM pg_index WHERE indrelid = c.oid AND indisunique AND indisvalid),
  'Narrowed', (SELECT NOT (pubinsert AND pubupdate AND pubdelete AND pubtruncate) OR pubviaroot FROM pg_publication WHERE pubname = $3),
  'Edition', (SELECT xmin::text::int8 FROM pg_publication WHERE pubname = $3),
  'Filtered', (SELECT coalesce(to_jsonb(r)->>'prqual', to_jsonb(r)->>'prattrs') IS NOT NULL -- version 14 has neither
    FROM pg_publication_rel r JOIN pg_publication p ON p.oid = r.prpubid WHERE p.pubname = $3 AND r.prrelid = c.oid),
  'Member', (SELECT r.oid::int8 FROM pg_publication_rel r JOIN pg_publication p ON p.oid = r.prpubid WHERE p.pubname = $3 AND r.prrelid = c.oid),
  'Inherits', c.relkind = 'r' AND (SELECT count(*) > 1 FROM tree),
  'Columns', (SELECT json_agg(json_build_object('Name', a.attname, 'Number', a.attnum, 'Version', a.xmin::text, 'TypeOID', a.atttypid::int8, 'Declared', format_type(a.atttypid, a.atttypmod),
      'Type', (WITH RECURSIVE base(oid, under) AS (SELECT t.oid, t.typbasetype UNION ALL SELECT b.oid, b.typbasetype FROM base JOIN pg_type b ON b.oid = under)
        SELECT format_type(oid, -1) FROM base WHERE under = 0) || CASE WHEN a.attcollation IN (0, 100) THEN '' ELSE ' COLLATE ' || a.attcollation::regcollation END,
      'Shape', concat_ws(' ', a.attnum, a.atttypid, a.atttypmod, a.attcollation,
        (SELECT d.xmin FROM pg_attrdef d WHERE (d.adrelid, d.adnum, a.attgenerated) = (c.oid, a.attnum, 'v')),
        (WITH RECURSIVE part(oid) AS (SELECT t.oid UNION SELECT unnest(ARRAY[p.typelem, p.typbasetype] ||
            ARRAY(SELECT m.atttypid FROM pg_attribute m WHERE m.attrelid = p.typrelid AND m.attnum > 0)) FROM part JOIN pg_type p USING (oid))
          SELECT json_agg(ARRAY(SELECT e.enumlabel FROM pg_enum e WHERE e.enumtypid = p.oid ORDER BY e.oid) ||
            ARRAY(SELECT m.attname FROM pg_attribute m WHERE m.attrelid = p.typrelid AND m.attnum > 0 ORDER BY m.attnum) ORDER BY p.oid) FROM part JOIN pg_type p USING (oid))),
      'Key', (SELECT array_position(k.conkey, a.attnum) FROM pg_constraint k WHERE k.conrelid = c.oid AND k.contype = 'p')) ORDER BY a.attnum)
    FROM pg_attribute a JOIN pg_type t ON t.oid = a.atttypid WHERE a.attrelid = c.oid AND a.attnum > 0 AND NOT a.attisdropped),
  'Leaves', (SELECT json_agg(json_build_object('OID', l.oid::int8, 'SQL', format('%s.%I', l.relnamespace::regnamespace, l.relname),
      'Logged', l.relkind = 'r' AND l.relpersistence = 'p', 'File', l.relfilenode::int8,
      'Virtual', l.relreplident = 'f' AND EXISTS (SELECT FROM pg_attribute a WHERE a.attrelid = l.oid AND a.attgenerated = 'v'),
      'Full', l.relreplident = 'f',
      'Identity', (SELECT json_agg(a.attname ORDER BY a.attnum) FROM pg_attribute a
        WHERE a.attrelid = l.oid AND a.attnum > 0 AND NOT a.attisdropped AND a.attgenerated = '' AND (l.relreplident = 'f' OR EXISTS (
          SELECT FROM pg_index i WHERE i.indrelid = l.oid AND i.indimmediate AND a.attnum = ANY ((i.indkey::int2[])[:i.indnkeyatts - 1])
            AND CASE l.relreplident WHEN 'd' THEN i.indisprimary WHEN 'i' THEN i.indisreplident END)))) ORDER BY l.oid)
    FROM tree JOIN pg_class l USING (oid) WHERE l.relkind <> 'p'))
FROM root JOIN pg_class c USING (oid), LATERAL (` + definitionsSQL + `) definitions`

// loadTable reads a table from the catalog, and binds those of these names that are, or were, its columns. It fails only if the connection does.
func loadTable(ctx context.Context, conn *pgx.Conn, name string, names []string, was Binding) (*table, error) {
	t := new(table)
	var batch pgx.Batch
	batch.Queue("SELECT set_config('plan_cache_mode', 'force_generic_plan', true)") // it is asked every second, and takes far longer to plan than to run
	batch.Queue(tableQuery, name, was.OID, Publication, names, slices.Collect(maps.Values(was.Columns))).QueryRow(func(row pgx.Row) error { return row.Scan(t) })
	err := conn.SendBatch(ctx, &batch).Close()
	t.mapped, t.binding, t.bound = name, Binding{OID: was.OID, Columns: was.Columns}, map[string]column{}
	switch {
	case errors.Is(err, pgx.ErrNoRows):
		t.trouble = "there is no such table"
	case refused(conn, err):
		t.trouble = err.Error()
	case err != nil:
		return nil, err
	default:
		t.trouble = t.whyUnfit()
	}
	if t.trouble != "" {
		return t, nil
	}
	t.binding = Binding{OID: t.OID, Columns: map[string]int16{}}
	for _, name := range names {
		at := slices.IndexFunc(t.Columns, func(c column) bool { return was.OID == t.OID && c.Number == was.Columns[name] })
		if at < 0 {
			at = slices.IndexFunc(t.Columns, func(c column) bool { return c.Name == name })
		}
		if at >= 0 {
			t.bound[name], t.binding.Columns[name] = t.Columns[at], t.Columns[at].Number
		}
	}
	return t, nil
}

const takeTheName = "To publish the one that has the name now, drop the old one or run `grouplog postgres init`"

func (t *table) whyUnfit() string {
	switch {
	case t.Kind != "r" && t.Kind != "p":
		return "it is not a table, so PostgreSQL does not stream its changes"
	case t.Replaced && t.Partition: // it likely holds the new table's rows, so nobody must be told to drop it
		return fmt.Sprintf("it stood for what is now the partition %s, and another table has its name. To publish that one, run `grouplog postgres init`", t.SQL)
	case t.Replaced:
		return fmt.Sprintf("it stood for what is now %s, and another table has its name. %s", t.SQL, takeTheName)
	case t.Narrowed:
		return fmt.Sprintf("its publication leaves out some changes: run ALTER PUBLICATION %s SET (publish = 'insert, update, delete, truncate', publish_via_partition_root = off)", Publication)
	case t.Filtered:
		return fmt.Sprintf("its publication leaves out some rows or columns: run ALTER PUBLICATION %s DROP TABLE %s, and the connector adds it again whole", Publication, t.SQL)
	case t.Inherits:
		return "other tables inherit from it, so its key is not unique: publish those under types of their own"
	}
	for _, l := range t.Leaves {
		if !l.Logged {
			return l.SQL + " is unlogged or foreign, so PostgreSQL does not stream its changes"
		}
		if l.Virtual {
			return l.SQL + " has REPLICA IDENTITY FULL and a virtual generated column, so PostgreSQL would refuse its updates if it were published"
		}
	}
	return ""
}

func (t *table) hasColumn(name string) bool {
	return slices.ContainsFunc(t.Columns, func(c column) bool { return c.Name == name })
}

// checkNames fails if one of these words could mean two columns. The old one may be frozen, and the new one may be secret.
func (t *table) checkNames(names ...string) error {
	for _, name := range names {
		old, bound := t.bound[name]
		if bound && old.Name != name && t.hasColumn(name) {
			return fmt.Errorf("the column %s.%s has been renamed to %s, and another column has its name. %s", t.Name, name, old.Name, takeTheName)
		}
	}
	return nil
}

// Bindings returns what the mapping's names stand for. It keeps what earlier ones know of the tables' writers.
func (p *Plan) Bindings(earlier map[string]Binding) map[string]Binding {
	bindings := map[string]Binding{}
	for name, t := range p.tables {
		b := t.binding
		b.Awaited = earlier[name].Awaited
		bindings[name] = b
	}
	return bindings
}

func (t *table) boundNames() []string { return slices.Sorted(maps.Keys(t.bound)) }

func (t *table) key() []column {
	key := slices.DeleteFunc(slices.Clone(t.Columns), func(c column) bool { return c.Key == 0 })
	slices.SortFunc(key, func(a, b column) int { return a.Key - b.Key })
	return key
}

// checkIdentity fails unless every change shows the old values of these columns.
// It also keeps a table with no replica identity out of the publication, where PostgreSQL would refuse its owner's updates.
func (t *table) checkIdentity(columns ...column) error {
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

func quote(name string) string { return pgx.Identifier{name}.Sanitize() }
