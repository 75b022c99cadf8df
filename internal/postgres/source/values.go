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
	name string
	sql  string // gives JSON text, or raw bytes
	raw  bool
}

// describeFields asks for the type of each expression, and chooses how it becomes a field.
func (n *node) describeFields(ctx context.Context, conn *pgx.Conn, expressions map[string]string) error {
	names := slices.Sorted(maps.Keys(expressions))
	values := list(names, ", ", func(_ int, name string) string { return enclose(expressions[name]) })
	described, err := conn.PgConn().Prepare(ctx, "", fmt.Sprintf("SELECT %s FROM (%s) %s", values, n.table.boundSQL(), quote(n.table.Name)), nil)
	if err != nil {
		return err
	}
	for i, name := range names {
		var typ, schema string // of a domain, PostgreSQL has given the base type
		err := conn.QueryRow(ctx, "SELECT typname, typnamespace::regnamespace::text FROM pg_type WHERE oid = $1", described.Fields[i].DataTypeOID).Scan(&typ, &schema)
		if err != nil {
			return err
		}
		f := field{name: name, sql: enclose(expressions[name])}
		switch typ {
		case "bytea":
			f.raw = true
		case "money": // its text has the locale's symbols
			f.sql = "to_json(" + f.sql + "::numeric)"
		case "_money":
			f.sql = "to_json(" + f.sql + "::numeric[])"
		case "geometry", "geography": // by default PostGIS rounds to nine decimals
			f.sql = schema + ".ST_AsGeoJSON(" + f.sql + ", 30)"
		case "_geometry", "_geography":
			return fmt.Errorf("%s is an array of geometries, which PostGIS would round: publish ST_Collect of it among the fields", name)
		default:
			f.sql = "to_json(" + f.sql + ")"
		}
		n.fields = append(n.fields, f)
	}
	return nil
}
