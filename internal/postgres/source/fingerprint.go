package source

import (
	"context"
	"crypto/sha256"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

// The stream does not tell of changes to the catalog. So the catalog is read again and again, and a type is copied if its fingerprint has changed.

// definitionsSQL sums up the customer's definitions that the table c's records may depend on: what the mapping's words $4 name,
// the types of those columns, of the bound ones $5 and of the key, all casts and operators, and whatever each of these names or depends on in turn.
// It goes by the versions of the catalog's rows, so it also tells of a definition that has been changed and changed back.
// And it goes by which of them the search_path shows.
const definitionsSQL = `
WITH RECURSIVE used(class, oid) AS (
  SELECT 'pg_proc'::regclass::oid, oid FROM pg_proc WHERE proname = ANY ($4::text[]::name[]) AND oid >= 16384 AND pronamespace::regnamespace::text !~ '^pg_temp'
  UNION SELECT 'pg_type'::regclass, oid FROM pg_type WHERE typname = ANY ($4::text[]::name[]) AND oid >= 16384
    AND typnamespace::regnamespace::text !~ '^pg_temp' AND NOT EXISTS (SELECT FROM pg_class WHERE oid = typrelid AND relkind <> 'c')
  UNION SELECT * FROM (
    SELECT 'pg_type'::regclass::oid, atttypid FROM pg_attribute WHERE attrelid = c.oid AND atttypid >= 16384 AND (attname = ANY ($4::text[]::name[])
      OR attnum = ANY ($5) AND attrelid = $2 OR attnum IN (SELECT unnest(conkey) FROM pg_constraint WHERE conrelid = c.oid AND contype = 'p'))
    UNION ALL SELECT tableoid, oid FROM pg_cast WHERE oid >= 16384 AND c.relnamespace <> 'grouplog'::regnamespace
    UNION ALL SELECT tableoid, oid FROM pg_operator WHERE oid >= 16384 AND c.relnamespace <> 'grouplog'::regnamespace) own(class, oid)
    WHERE NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (own.class, own.oid, 'e'))
  UNION SELECT next.* FROM used u, LATERAL (
    SELECT refclassid, refobjid FROM pg_depend WHERE (classid, objid) = (u.class, u.oid)
      AND refclassid IN ('pg_proc'::regclass, 'pg_type'::regclass, 'pg_class'::regclass, 'pg_operator'::regclass)
    UNION ALL SELECT tableoid, oid FROM pg_rewrite WHERE u.class = 'pg_class'::regclass AND ev_class = u.oid
    UNION ALL SELECT tableoid, oid FROM pg_constraint WHERE u.class = 'pg_type'::regclass AND contypid = u.oid
    UNION ALL SELECT 'pg_class'::regclass, typrelid FROM pg_type WHERE u.class = tableoid AND oid = u.oid
    UNION ALL SELECT named.* FROM (SELECT ARRAY(SELECT unnest(ARRAY[w[1], lower(w[1])]) FROM regexp_matches(prosrc, '[\w$]+', 'g') w
        UNION SELECT w[1] FROM regexp_matches(prosrc, '"(?=([^"]{1,63})")', 'g') w)::name[] FROM pg_proc WHERE u.class = tableoid AND oid = u.oid OFFSET 0) body(words),
      LATERAL (SELECT tableoid, oid FROM pg_proc WHERE proname = ANY (words) AND pronamespace::regnamespace::text !~ '^pg_temp'
        UNION ALL SELECT tableoid, oid FROM pg_type WHERE typname = ANY (words) AND typnamespace::regnamespace::text !~ '^pg_temp|^grouplog$') named
  ) next(class, oid) WHERE next.oid >= 16384)
SELECT md5(string_agg(concat_ws(' ', class, u.oid, version, CASE class WHEN 'pg_proc'::regclass THEN pg_function_is_visible(u.oid)
    WHEN 'pg_type'::regclass THEN pg_type_is_visible(u.oid) WHEN 'pg_operator'::regclass THEN pg_operator_is_visible(u.oid) END), ' ' ORDER BY class, u.oid, version::text)) AS sum,
  ARRAY(SELECT oid::int8 FROM used JOIN pg_class USING (oid) WHERE class = 'pg_class'::regclass AND relkind IN ('r', 'p', 'm', 'f')
    AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (class, used.oid, 'e')) ORDER BY oid) AS tables
FROM used u, LATERAL (
  SELECT xmin FROM pg_proc WHERE (tableoid, oid) = (class, u.oid)
  UNION ALL SELECT xmin FROM pg_type WHERE (tableoid, oid) = (class, u.oid)
  UNION ALL SELECT xmin FROM pg_class WHERE (tableoid, oid) = (class, u.oid)
  UNION ALL SELECT xmin FROM pg_rewrite WHERE (tableoid, oid) = (class, u.oid)
  UNION ALL SELECT xmin FROM pg_constraint WHERE (tableoid, oid) = (class, u.oid)
  UNION ALL SELECT xmin FROM pg_enum WHERE class = 'pg_type'::regclass AND enumtypid = u.oid
  UNION ALL SELECT xmin FROM pg_attribute WHERE class = 'pg_class'::regclass AND attrelid = u.oid
  UNION ALL SELECT '0' WHERE class IN ('pg_cast'::regclass, 'pg_operator'::regclass)) versions(version)`

// Outdated reports whether the catalog has changed since the plan was made.
func (p *Plan) Outdated(ctx context.Context, conn *pgx.Conn) (bool, error) {
	for name, t := range p.tables {
		now, err := loadTable(ctx, conn, name, p.names[name], t.binding)
		if err != nil {
			return true, fmt.Errorf("table %s: %w", name, err)
		}
		if !reflect.DeepEqual(now, t) {
			return true, nil
		}
	}
	return false, nil
}

// SameTroubles reports whether two plans of one mapping can publish the same types.
func (p *Plan) SameTroubles(other *Plan) bool {
	return slices.EqualFunc(p.Types, other.Types, func(a, b *Type) bool { return fmt.Sprint(a.Trouble) == fmt.Sprint(b.Trouble) })
}

func (t *Type) fingerprint() string {
	sum := sha256.New()
	for _, n := range t.nodes {
		fmt.Fprint(sum, n.table.renamings(n.table.key()))
		for _, link := range n.chain() {
			fmt.Fprintln(sum, link.table.shape())
			if link.parent != nil {
				fmt.Fprint(sum, link.parent.table.renamings(link.parentColumns))
			}
		}
		if slices.ContainsFunc(n.fields, func(f field) bool { return f.respelled }) {
			fmt.Fprintln(sum, "respelled")
		}
	}
	return fmt.Sprintf("%x-%d", sum.Sum(nil)[:16], t.table.Edition)
}

// UpgradeFingerprints converts those of format 2, which lack the publication's edition.
func (p *Plan) UpgradeFingerprints(byType map[string]string) {
	for _, t := range p.Types {
		if earlier, _, found := strings.Cut(t.Fingerprint, "-"); found && byType[t.Name] == earlier {
			byType[t.Name] = t.Fingerprint
		}
	}
}

// shape changes when the table's rows may have changed without a word in the stream.
func (t *table) shape() string {
	var b strings.Builder
	fmt.Fprintln(&b, t.OID, t.Attached, t.Definitions)
	for _, name := range t.boundNames() {
		fmt.Fprintf(&b, " %q %q", name, t.bound[name].Shape)
	}
	for _, c := range t.key() {
		fmt.Fprintf(&b, " %q", c.Shape)
	}
	for _, l := range t.Leaves {
		fmt.Fprint(&b, " ", l.OID, l.File, t.Member)
	}
	return b.String()
}

// renamings changes when the stream may have taken another column of the replica identity for one of these.
// It goes by their names, which two columns can exchange, and even exchange back before the catalog is read again.
func (t *table) renamings(columns []column) string {
	if !slices.ContainsFunc(t.Leaves, func(l leaf) bool { return l.Full || len(l.Identity) > 1 }) {
		return ""
	}
	return list(columns, " ", func(_ int, c column) string { return c.Version })
}

// Unchanged reports whether a type of an earlier mapping makes the same records of the same rows, apart from their marks.
func (t *Type) Unchanged(earlier *Type) bool {
	return earlier != nil && earlier.Trouble == nil && t.Trouble == nil && t.definition() == earlier.definition()
}

// definition is all that the mapping says of the type, with what its names stand for. What it says of other types does not count.
func (t *Type) definition() string {
	var b strings.Builder
	expression := func(of *table, sql string) {
		fmt.Fprintf(&b, "%q %v\n", sql, of.columnsIn(sql))
	}
	for _, n := range t.nodes {
		for _, f := range n.fields {
			fmt.Fprintf(&b, "field %q ", f.name)
			expression(n.table, f.sql)
		}
		for _, link := range n.chain() {
			fmt.Fprintln(&b, "from", link.table.OID, link.table.Member, link.columns, link.parentColumns)
			for _, sql := range []string{link.Where, link.region, link.place} {
				expression(link.table, sql)
			}
		}
	}
	return b.String()
}
