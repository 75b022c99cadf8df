package source

import (
	"context"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/grouplog/grouplog/internal/format/request"
)

func (n *node) shows(fields []string) bool {
	return !slices.ContainsFunc(fields, func(name string) bool {
		return !slices.ContainsFunc(n.fields, func(f field) bool { return f.name == name })
	})
}

// Shows reports whether a condition's row publishes its fields now, in a region that its author reads.
// While the type cannot be read, for whatever cause, it fails as for a lock.
func (p *Plan) Shows(ctx context.Context, conn *pgx.Conn, c request.Condition, reads func(region string) bool) (bool, error) {
	var rows []Row
	err := p.Read(ctx, conn, []Ref{{c.Type, c.ID}}, Places, func(read []Row) error { rows = read; return nil })
	if stall, ok := errors.AsType[*Stall](err); ok {
		return false, lockError(stall.Error())
	}
	return err == nil && slices.ContainsFunc(rows[0].Records, func(r Record) bool { return reads(r.Region) && r.node.shows(c.Fields) }), err
}

// Computed returns the fields of a type that may show one audience what they hide from another. An expression over one column,
// which all audiences that have the field share, is as good as a column.
func (p *Plan) Computed(typ string) (fields []string) {
	for _, n := range p.nodes {
		for name, expression := range n.Fields {
			differs := func(o *node) bool { return o.Type == typ && o.shows([]string{name}) && o.Fields[name] != expression }
			if n.Type == typ && (n.table.mixes(expression) || slices.ContainsFunc(p.nodes, differs)) {
				fields = append(fields, name)
			}
		}
	}
	slices.Sort(fields)
	return slices.Compact(fields)
}

// mixes reports whether an expression may take more than one column.
func (t *table) mixes(expression string) bool {
	columns := map[string]bool{}
	for _, word := range identifiers(expression) {
		if _, bound := t.bound[word]; bound {
			columns[word] = true
		}
	}
	return len(columns) > 1 || slices.Contains(identifiers(expression), t.Name)
}
