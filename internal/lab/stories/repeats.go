package stories

import (
	"slices"

	"github.com/grouplog/grouplog/client"
)

// This file is "an add or an append that Resolve makes again counts once", where something else than its first attempt has applied it.

// repeated reports whether a call "retries an edit that has applied since", and whether it has nothing but such adds and appends.
// rest has what is left to do of those. A put applies only their sums, so that may be a place.
func (m *model) repeated(s *server, c *call, ch *choices) (repeated, only bool, rest map[*edit]values) {
	rest = map[*edit]values{}
	only = true
	for _, e := range c.edits {
		retried, carried := m.madeAgain(e, s.now[e.id].holds)
		again := retried.or(carried)
		// A call that is on its way to its record has not been told yet.
		applied := again.may && ch.allowed(true, !again.must || s.hasLeft(c, e.id) || m.hasBeenDeleted(s, c, e.id))
		if applied && e.values[place] != "" && ch.allowed(carried.may && !retried.must, retried.may) {
			rest[e] = values{place: e.values[place]}
		} else if applied {
			rest[e], repeated = values{}, true
		}
		only = only && applied && e.grows()
	}
	return repeated, only, rest
}

// madeAgain tells whether one of the calls that a record holds has made the edit that this one retries: as a retry too, or by a put.
func (m *model) madeAgain(e *edit, holds set) (retried, carried certainty) {
	for n := range (holds &^ one(e.call.number)).each() {
		other := m.calls[n]
		if other.retries&e.repeats != 0 && e.op != client.OpMove {
			same := func(o *edit) bool { return o.id == e.id && o.op == e.op && o.values == e.values }
			retried = retried.or(certainty{true, e.grows() && slices.ContainsFunc(other.edits, same)})
		}
		carried = carried.or(m.carries(other, e, e.call.retries))
	}
	return retried, carried
}

// hasCounted reports whether reads must leave out a retried add or append, since one of the calls beneath it has made it.
func (m *model) hasCounted(e *edit, beneath set) bool {
	if !e.grows() || e.call.retries == 0 {
		return false
	}
	retried, carried := m.madeAgain(e, beneath)
	return retried.or(carried).must && !e.startsAnew()
}

// startsAnew reports whether an earlier edit of its call replaces the sum of an add or an append.
func (e *edit) startsAnew() bool {
	replaces := func(o *edit) bool { return o.id == e.id && o.sets()&e.values.slots()&^one(int(place)) != 0 }
	return slices.ContainsFunc(e.call.edits[:slices.Index(e.call.edits, e)], replaces)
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

// carries tells whether a call has a put with the sum of the add which an edit makes, as one of some attempts had it.
func (m *model) carries(c *call, retry *edit, attempts set) (has certainty) {
	for n := range attempts.each() {
		for _, first := range m.calls[n].edits {
			for _, put := range c.edits {
				for s, value := range retry.values.each() {
					if put.id == retry.id && first.id == retry.id && retry.growsIn(s) && first.growsIn(s) && first.values[s] == value {
						sum := m.hasPart(put, first, s)
						outlasted := first.parkedFor.has(c.number) && put.parkedFor == 0
						sum.must = sum.must && !outlasted // "It does not repeat a parked add or append."
						has = has.or(sum)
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
