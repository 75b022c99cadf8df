package source

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/jackc/pgx/v5"

	"github.com/grouplog/grouplog/internal/postgres/mapping"
)

// The cluster deletes a file that no record names, and PostgreSQL has only its hash. So each row that names files in a published field
// has a keeper: a record with those references alone, which stays while the row has no other, as when an order is closed.

const (
	keeperPrefix = "_files-"
	keeperRegion = OwnRegions + "-files"
	// keptSQL finds the references in JSON text, as record.FilesIn does.
	keptSQL = `(SELECT json_agg(json_build_object('$file', hash) ORDER BY hash COLLATE "C") FROM (SELECT DISTINCT found[1] AS hash
  FROM regexp_matches(concat(%s), '"[$]file"[[:space:]]*:[[:space:]]*"([0-9a-f]{64})"', 'g') found) hashes)`
)

// textSQL gives a column as JSON, but text as it is. It undoes no escape, since a json value may have some that text cannot hold.
func textSQL(column string) string {
	return fmt.Sprintf(`CASE WHEN left(to_json(%[1]s)::text, 1) <> '"' THEN to_json(%[1]s)::text
  WHEN pg_typeof(%[1]s) = 'jsonb'::regtype THEN to_json(%[1]s) #>> '{}' ELSE %[1]s::text END`, quote(column))
}

// addKeepers adds a type for each that may name files.
func (p *Plan) addKeepers(ctx context.Context, conn *pgx.Conn) error {
	for _, t := range p.Types {
		byTable := map[string][]string{} // sections may spell its name in different ways, and each binds its own columns
		for _, n := range t.nodes {
			if t.Trouble != nil { // any keeper that it has must wait with it, or the files would be deleted
				byTable[n.Table] = nil
				continue
			}
			for _, f := range n.fields {
				// An expression may fail on a row that is not published, so only the columns that it uses are searched.
				for _, name := range identifiers(cmp.Or(n.Fields[f.name], quote(f.name))) {
					if _, isColumn := n.table.bound[name]; isColumn && f.mayNameFiles && !slices.Contains(byTable[n.Table], textSQL(name)) {
						byTable[n.Table] = append(byTable[n.Table], textSQL(name))
					}
				}
			}
		}
		for _, table := range slices.Sorted(maps.Keys(byTable)) {
			name := fmt.Sprintf("%s%x", keeperPrefix, xxhash.Sum64String(t.Name+"\x00"+table))
			if t.Trouble != nil {
				p.Types = append(p.Types, &Type{Name: name, Label: t.Name, Trouble: t.Trouble})
				continue
			}
			files := fmt.Sprintf(keptSQL, strings.Join(byTable[table], ", "))
			rows := &mapping.Rows{Table: table, Type: name, Where: files + " IS NOT NULL", Fields: map[string]string{"files": files}}
			if err := p.addNode(ctx, conn, &node{Rows: rows, region: "'" + keeperRegion + "'", place: "''"}, nil); err != nil {
				return err
			}
			p.Type(name).Label = t.Name
		}
	}
	return nil
}
