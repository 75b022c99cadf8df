package stories

import (
	"slices"

	"github.com/grouplog/grouplog/client"
)

// This file tells whether a number or a list has an earlier add or append in it. Two sentences of the manual turn on that:
// a retry counts once "even if a later put has applied it too", and a put "does not repeat a parked add or append".

// certainty says whether something holds in any of the ways in which reads may have come to show a record, and in all.
type certainty struct{ may, must bool }

func (c certainty) or(o certainty) certainty { return certainty{c.may || o.may, c.must || o.must} }

type sumKey struct {
	later, part *edit
	slot        slot
}

// sawPart tells whether the value that an edit's author saw had an add or an append in it.
func (m *model) sawPart(e, part *edit, s slot) certainty {
	key := sumKey{e, part, s}
	all, known := m.sums[key]
	if known || e.call.number < part.call.number || e.seen[s] == "" {
		return all
	}
	all.must = true
	for _, b := range e.bases {
		var has certainty
		left := "" // by the last edit beneath
		for _, o := range append(m.beneath(e, b), e) {
			// Others have changed the value since. They may have added to it, or replaced it.
			has.must = has.must && (o.seen[s] == left || b.laid.has(part.call.number) || part.call == e.call)
			if o != e {
				has, left = m.leavesPart(o, part, s, has), o.alone(o.seen)[s]
			}
		}
		all = certainty{all.may || has.may, all.must && has.must}
	}
	m.sums[key] = all
	return all
}

// beneath returns the store's edits of the same id that a base has, and those before an edit in its call.
func (m *model) beneath(e *edit, b base) (edits []*edit) {
	for n := range ((b.laid | b.holds) & e.call.after).each() {
		edits = append(edits, m.calls[n].edits...)
	}
	edits = append(edits, e.call.edits[:slices.Index(e.call.edits, e)]...)
	return slices.DeleteFunc(edits, func(o *edit) bool { return o.id != e.id })
}

// leavesPart is sawPart for the value after an edit, given the answer for the one before.
func (m *model) leavesPart(e, part *edit, s slot, before certainty) certainty {
	switch {
	case e == part:
		return certainty{true, true}
	case e.op == client.OpDelete || e.sets().has(int(s)):
		return m.hasPart(e, part, s)
	}
	return before.or(m.hasPart(e, part, s))
}

// hasPart tells whether an edit is a put, or the retry of one, whose own value has an add or an append in it.
func (m *model) hasPart(e, part *edit, s slot) (has certainty) {
	if e.op == client.OpPut && e.values[s] == e.seen[s] {
		has = m.sawPart(e, part, s)
	}
	if e.failedPut != nil && e.values[s] == e.failedPut.values[s] {
		has = has.or(m.hasPart(e.failedPut, part, s))
	}
	return has
}
