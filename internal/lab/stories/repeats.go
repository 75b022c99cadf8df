package stories

import (
	"slices"

	"github.com/grouplog/grouplog/client"
)

// This file is "an add or an append that Resolve makes again counts once", where something else than its first attempt has applied it.

// repeated reports whether a call "retries an edit that has applied since", and whether it has nothing but such adds and appends.
// A put applies only their sums, so it also returns those whose place is still to be set.
func (m *model) repeated(s *server, c *call, ch *choices) (repeated, only bool, unplaced []*edit) {
	only = true
	for _, e := range c.edits {
		retried, carried := m.madeAgain(e, s.now[e.id].holds)
		again := retried.or(carried)
		// A call that is on its way to its record has not been told yet.
		applied := again.may && ch.allowed(true, !again.must || s.hasLeft(c, e.id) || m.hasBeenDeleted(s, c, e.id))
		if applied && e.values[place] != "" && ch.allowed(carried.may && !retried.must, retried.may) {
			applied, unplaced = false, append(unplaced, e)
		}
		repeated, only = repeated || applied, only && applied && e.grows()
	}
	return repeated, only, unplaced
}

// madeAgain tells whether one of the calls that a record holds has made the edit that this one retries: as a retry too, or by a put.
func (m *model) madeAgain(e *edit, holds set) (retried, carried certainty) {
	for n := range holds.each() {
		other := m.calls[n]
		if other.retries&e.repeats != 0 && e.op != client.OpMove {
			same := func(o *edit) bool { return o.id == e.id && o.op == e.op && o.values == e.values }
			retried = retried.or(certainty{true, e.grows() && slices.ContainsFunc(other.edits, same)})
		}
		carried = carried.or(m.carries(other, e))
	}
	return retried, carried
}

// repeatedBy returns the calls that the retry of a problem's edit stands for. Of one that is "repeated", "another retry applies it".
func (m *model) repeatedBy(p *problem) set {
	calls := one(p.call)
	for _, e := range m.calls[p.call].edits {
		if e.id == p.edit.id && p.Code != "repeated" {
			calls |= e.repeats
		}
	}
	return calls
}

// carries tells whether a call has a put with the sum of the add which an edit makes again.
func (m *model) carries(c *call, retry *edit) (has certainty) {
	for n := range retry.call.retries.each() {
		for _, first := range m.calls[n].edits {
			for _, put := range c.edits {
				for s, value := range retry.values.each() {
					if put.id == retry.id && first.id == retry.id && retry.growsIn(s) && first.growsIn(s) && first.values[s] == value {
						has = has.or(m.hasPart(put, first, s))
					}
				}
			}
		}
	}
	return has
}

// hasBeenDeleted reports whether any record with an id has since a call's first attempt, so that its adds need not have counted for the present one.
func (m *model) hasBeenDeleted(s *server, c *call, i id) bool {
	first := c.since[i]
	for n := range c.retries.each() {
		first = min(first, m.calls[n].since[i])
	}
	for v := s.now[i]; v != nil && v.index >= first; v = v.previous {
		if slices.ContainsFunc(v.cells[:], func(c cell) bool { return c.content.exists() && s.now[i].find(c.identity) == anywhere }) {
			return true
		}
	}
	return false
}
