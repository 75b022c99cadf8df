package source

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"
)

// Settings make a connection spell values in one way, whatever the database's defaults. The stream's keys must be spelled as the queries' are.
var Settings = map[string]string{
	"client_encoding":    "UTF8",
	"TimeZone":           "UTC",
	"DateStyle":          "ISO, YMD",
	"IntervalStyle":      "iso_8601",
	"extra_float_digits": "3", // every digit that tells one float from the next
	"bytea_output":       "hex",
	"row_security":       "off", // a policy that would hide rows is an error
}

// field is one field of a node's records.
type field struct {
	name         string
	sql          string // gives JSON text, or raw bytes
	raw          bool
	mayNameFiles bool
	respelled    bool // format 1 spelled it otherwise
}

// describeFields asks for the type of each expression, and chooses how it becomes a field.
func (n *node) describeFields(ctx context.Context, conn *pgx.Conn, expressions map[string]string) error {
	names := slices.Sorted(maps.Keys(expressions))
	values := list(names, ", ", func(_ int, name string) string { return enclose(expressions[name]) })
	described, err := n.table.describe(ctx, conn, values)
	if err != nil {
		return err
	}
	for i, name := range names {
		typ, err := describeType(ctx, conn, described[i].DataTypeOID)
		if err != nil {
			return err
		}
		if typ.Name == "_geometry" || typ.Name == "_geography" {
			return fmt.Errorf("%s is an array of geometries, which is no GeoJSON: publish ST_Collect of it among the fields", name)
		}
		f := field{name: name, sql: enclose(expressions[name]), raw: typ.Name == "bytea", mayNameFiles: typ.has("json", "jsonb")}
		f.respelled = typ.has("timetz") || typ.has(respelledTypes...) && len(typ.parts) > 0
		if !f.raw {
			f.sql = typ.jsonSQL(f.sql, 0)
		}
		n.fields = append(n.fields, f)
	}
	return nil
}

// valueType is a type, without its domains.
type valueType struct {
	Name, Schema  string
	Base, Element uint32
	Members       []struct {
		Name string
		Type uint32
	}

	parts []*valueType // of its elements, or of each member
}

func describeType(ctx context.Context, conn *pgx.Conn, oid uint32) (*valueType, error) {
	const query = `SELECT json_build_object('Name', typname, 'Schema', typnamespace::regnamespace::text, 'Base', typbasetype::int8,
  'Element', CASE typcategory WHEN 'A' THEN typelem::int8 END,
  'Members', (SELECT json_agg(json_build_object('Name', attname, 'Type', atttypid::int8) ORDER BY attnum) FROM pg_attribute
    WHERE attrelid = typrelid AND attnum > 0 AND NOT attisdropped)) FROM pg_type WHERE oid = $1`
	t := new(valueType)
	if err := conn.QueryRow(ctx, query, oid).Scan(t); err != nil {
		return nil, err
	}
	if t.Base != 0 {
		return describeType(ctx, conn, t.Base)
	}
	var parts []uint32
	if t.Element != 0 {
		parts = append(parts, t.Element)
	}
	for _, m := range t.Members {
		parts = append(parts, m.Type)
	}
	for _, oid := range parts {
		part, err := describeType(ctx, conn, oid)
		if err != nil {
			return nil, err
		}
		t.parts = append(t.parts, part)
	}
	return t, nil
}

// has reports whether it is one of these types, or holds one at any depth.
func (t *valueType) has(names ...string) bool {
	return slices.Contains(names, t.Name) || slices.ContainsFunc(t.parts, func(part *valueType) bool { return part.has(names...) })
}

// respelledTypes are those that to_json does not spell as the manual says.
var respelledTypes = []string{"money", "timetz", "geometry", "geography"}

// jsonSQL gives a value as JSON. depth keeps the names of nested subscripts apart.
func (t *valueType) jsonSQL(value string, depth int) string {
	switch {
	case !t.has(respelledTypes...):
		return "to_json(" + value + ")"
	case t.Element != 0 && t.parts[0].Name == "money":
		return "to_json(" + value + "::money[]::numeric[])"
	case t.Element != 0: // each subscript unpacks the whole array, so they serve only where unnest would lose the shape
		item := fmt.Sprint("_item", depth)
		return fmt.Sprintf("CASE WHEN array_ndims(%s) = 1 THEN to_json(ARRAY(SELECT %s FROM (SELECT unnest(%[1]s) AS %[3]s) _items)) ELSE %[4]s END",
			value, t.parts[0].jsonSQL("("+item+")", depth+1), item, t.arraySQL(value, "", 1, depth))
	case len(t.Members) > 0:
		members := list(t.parts, ", ", func(i int, part *valueType) string {
			return part.jsonSQL(fmt.Sprintf("(%s.%s)", value, quote(t.Members[i].Name)), depth) + " AS " + quote(t.Members[i].Name)
		})
		return fmt.Sprintf("(SELECT to_json(_members.*) FROM (SELECT %s) _members WHERE num_nulls(%s) = 0)", members, value)
	case t.Name == "money": // its text has the locale's symbols
		return "to_json(" + value + "::numeric)"
	case t.Name == "timetz":
		return "to_json(" + value + " AT TIME ZONE 'UTC')"
	}
	return t.Schema + ".ST_AsGeoJSON(" + value + ", 30)::json" // by default PostGIS rounds to nine decimals
}

// arraySQL gives the part of an array that has these subscripts before this dimension.
func (t *valueType) arraySQL(array, subscripts string, dimension, depth int) string {
	const mostDimensions = 6
	index := fmt.Sprint("_i", depth+dimension)
	subscripts += "[" + index + "]"
	item := t.parts[0].jsonSQL("("+array+subscripts+")", depth+dimension)
	if dimension < mostDimensions {
		item = fmt.Sprintf("CASE WHEN array_ndims(%s) = %d THEN %s ELSE %s END", array, dimension, item, t.arraySQL(array, subscripts, dimension+1, depth))
	}
	return fmt.Sprintf("CASE WHEN %s IS NOT NULL THEN to_json(ARRAY(SELECT %s FROM generate_subscripts(%[1]s, %[3]d) %[4]s ORDER BY %[4]s)) END", array, item, dimension, index)
}
