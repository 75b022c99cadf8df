package source

import (
	"cmp"
	"fmt"
	"slices"
)

// A record has one place in a region. So a row whose parents are at several places reaches the tablets of only one, and the others are not told.

// noteSharing notes the types to which that can happen. Behind a table that only routes them, it may be the office's rule that it does not.
func (p *Plan) noteSharing() {
	for _, t := range p.Types {
		for _, n := range t.nodes {
			if t.Trouble != nil {
				continue
			}
			child := n.sharedAt()
			if child == nil {
				continue
			}
			note := fmt.Errorf("type %s: several rows of %s may give one of its rows different places, and only one crew would get it. "+
				"Give its section a `place` of its own, or %[2]s a unique index on %s", t.Name, child.parent.Table,
				list(child.parentColumns, ", ", func(_ int, c column) string { return c.Name }))
			p.Notes = append(p.Notes, note.Error())
			if child.parent.Type != "" {
				p.Unshared = cmp.Or(p.Unshared, note)
			}
		}
	}
}

// sharedAt returns the section, from this one up, whose rows may have parents at several places of a region.
func (n *node) sharedAt() *node {
	chain := n.chain()
	at := slices.IndexFunc(chain, func(link *node) bool { return link.place != "" })
	if at <= 0 {
		return nil
	}
	// Parents in one region agree on what they are joined by, and in any likely configuration on what the region is made of.
	placer := chain[at]
	agreed := slices.Concat(placer.table.columnsIn(placer.region), chain[at-1].parentColumns)
	if !slices.ContainsFunc(placer.table.columnsIn(placer.place), func(c column) bool { return !slices.Contains(agreed, c) }) {
		return nil
	}
	for _, child := range chain[:at] {
		if !child.parent.table.isUnique(child.parentColumns) {
			return child
		}
	}
	return nil
}

func (t *table) columnsIn(expression string) (columns []column) {
	for _, name := range identifiers(expression) {
		if c, bound := t.bound[name]; bound {
			columns = append(columns, c)
		}
	}
	return columns
}

func (t *table) isUnique(columns []column) bool {
	absent := func(number int16) bool {
		return !slices.ContainsFunc(columns, func(c column) bool { return c.Number == number })
	}
	return slices.ContainsFunc(t.Unique, func(index []int16) bool { return !slices.ContainsFunc(index, absent) })
}
