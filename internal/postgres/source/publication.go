package source

import (
	"fmt"
	"maps"
	"slices"
)

// Publication is the name of the connector's publication.
const Publication = "grouplog"

// Member is a table of the plan, as the publication has it.
type Member struct {
	Name      string   // in the mapping
	Entry     uint64   // changes when the publication may have left out some of its changes, and is 0 if it is not in that
	Relations []uint32 // itself, or its partitions
}

// Members lists the tables from which the type is read.
func (t *Type) Members() (members []Member) {
	for _, table := range t.tables() {
		m := Member{Name: table.mapped, Relations: table.watch(nil).Relations}
		if table.Member != 0 {
			m.Entry = uint64(table.Edition)<<32 | uint64(table.Member)
		}
		members = append(members, m)
	}
	return members
}

// Tables returns the names of the tables that the publication must have.
func (p *Plan) Tables() (names []string) {
	for _, t := range p.tables {
		if t.mayJoin() {
			names = append(names, t.SQL)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// harmed reports whether PostgreSQL refuses the customer's own updates of the table while it is published.
func (t *table) harmed() bool {
	return slices.ContainsFunc(t.Leaves, func(l leaf) bool { return len(l.Identity) == 0 || l.Virtual })
}

func (t *table) mayJoin() bool { return t.trouble == "" && !t.harmed() }

// Repairs returns the statements that would let the tables be streamed again, or stop the publication from harming one.
func (p *Plan) Repairs() (statements []string) {
	for _, name := range slices.Sorted(maps.Keys(p.tables)) {
		t := p.tables[name]
		if t.Member != 0 && t.harmed() {
			statements = append(statements, fmt.Sprintf("ALTER PUBLICATION %s DROP TABLE %s", Publication, t.SQL))
		} else if t.Member == 0 && t.mayJoin() {
			statements = append(statements, fmt.Sprintf("ALTER PUBLICATION %s ADD TABLE %s", Publication, t.SQL))
		}
		// A new partition does not inherit the replica identity that a join needs.
		if p.lacksIdentity(t) && (t.Full || slices.ContainsFunc(t.Leaves, func(l leaf) bool { return l.Full })) {
			for _, l := range t.Leaves {
				if !l.Full {
					statements = append(statements, fmt.Sprintf("ALTER TABLE %s REPLICA IDENTITY FULL", l.SQL))
				}
			}
		}
	}
	return statements
}

// lacksIdentity reports whether a change to the table would not show a column that related rows join.
func (p *Plan) lacksIdentity(t *table) bool {
	for _, n := range p.nodes {
		for _, related := range n.Related {
			for _, name := range related.On {
				if c, bound := t.bound[name]; n.table == t && bound && t.checkIdentity(c) != nil {
					return true
				}
			}
		}
	}
	return false
}
