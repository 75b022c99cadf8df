package stories

import (
	"slices"
	"strings"

	"github.com/grouplog/grouplog/client"
)

// This file is which calls a store may park, and which it must.

// outcomeUnknown is the code of a call that is parked because of a restore.
const outcomeUnknown = "outcome_unknown"

// givenUp returns the calls that are parked because of a restore.
func (q *queue) givenUp() (calls set) {
	for _, p := range q.problems {
		if p.Code == outcomeUnknown {
			calls |= one(p.call)
		}
	}
	return calls
}

// judgeParked checks the calls that have been parked or have failed since an earlier reading of the queue.
func (p *player) judgeParked(w *world, before *queue) *Failure {
	t, m := p.tablet, p.model
	for n := range (t.parked &^ before.parked).each() {
		switch c := m.calls[n]; {
		case p.cloneMayPark(c):
		case !t.givenUp().has(n):
			return failf("false-parked", "%v is parked, though no other copy of the store can have sent it", c)
		case !m.restoreMayPark(w, &t.queue, c):
			return failf("needlessly-parked", "%v is parked, though no restore has touched its records, and %s", c, w.outcomes[n].describe())
		}
	}
	return nil
}

// cloneMayPark reports whether another copy of the store may have sent a call, "as may be a saved one after a restore".
// A call that makes an add or an append of such a call again "is parked if the library cannot tell whether the first has applied".
// A clone "may park a call that retries an older add", that is one from before it was opened. It can tell while the other copy has that unsent.
func (p *player) cloneMayPark(c *call) bool {
	if !p.copied {
		return false
	}
	standsFor := one(c.number)
	if slices.ContainsFunc(c.edits, (*edit).grows) {
		standsFor |= c.retries &^ p.tablets[1-p.tablet.store].unsent
		if c.retries&p.model.restored != 0 { // the other copy has taken the first attempt's number, and its receipt has gone with the restore
			return true
		}
	}
	for n := range (c.after & p.tablet.parked).each() { // "behind a parked move or create"
		if c.sharesID(p.model.calls[n], func(e *edit) bool { return e.mustBeNew || e.creates() || e.op == client.OpMove }) {
			return true
		}
	}
	return p.tablet.inherited&standsFor != 0 || (p.model.restored & p.tablet.everSaved).has(c.number)
}

// restoreMayPark reports whether a call need not apply by itself after a restore. Every other one must.
func (m *model) restoreMayPark(w *world, q *queue, c *call) bool {
	for earlier := range (c.after & q.givenUp()).each() {
		if slices.ContainsFunc(c.edits, func(e *edit) bool { return m.takesAlong(w, m.calls[earlier], e) }) {
			return true
		}
	}
	if c.restoresHeard == m.restores {
		return false
	}
	f, abortable := m.fates(&w.server, q, q)
	fails := m.savedBefore.has(c.number) && (w.outcomes[c.number].failed() || abortable.has(c.number))
	if w.outcomes[c.number] == nil { // it may be parked as soon as it has no record to apply to
		first := c.edits[0]
		fails = fails || first.op == client.OpMove && w.now[first.id].leadsTo(c.region) != c.region
		everyWay(func(ch *choices) {
			failures := m.decide(w.server, q, c, f, ch).outcomes[c.number].failures
			fails = fails || strings.Contains(failures, "deleted") || strings.Contains(failures, "moved")
		})
	}
	return fails || slices.ContainsFunc(c.edits, func(e *edit) bool { return m.changedHands(w, e.id, c.restoresHeard > 0) })
}

// takesAlong reports whether a later edit may be parked with a call: "if that one missed, created, moved, deleted or had a condition
// on their common record, or if it is a put". A call with one record has missed that one.
func (m *model) takesAlong(w *world, parked *call, later *edit) bool {
	decides := func(e *edit) bool {
		return e.id == later.id && (e.guards() || e.mayCreate() || e.op == client.OpDelete)
	}
	alone := !slices.ContainsFunc(parked.edits, func(e *edit) bool { return e.id != later.id })
	return parked.touches(later.id) &&
		(later.op == client.OpPut || alone || slices.ContainsFunc(parked.edits, decides) || m.changedHands(w, later.id, parked.restoresHeard > 0))
}

// changedHands reports whether a record with an id has been moved, created or deleted since the oldest backup that has been restored.
// For a call that was made between two restores, any earlier time counts too: the cluster cannot tell which history the second has brought back.
func (m *model) changedHands(w *world, i id, between bool) bool {
	oldest := w.now[i].index
	for name := range m.restoredFrom.each() {
		oldest = min(oldest, w.backups[name].now[i].index)
	}
	if between {
		oldest = min(oldest, 1) // the first version is the opening's create
	}
	for v := w.now[i]; v.index > oldest; v = v.previous {
		for r, now := range v.cells {
			if was := v.previous.cells[r]; was.identity != now.identity || was.content.exists() != now.content.exists() {
				return true
			}
		}
	}
	return false
}

// judgeLostAgain requires the office to have a call that a restore has kept from applying, if it is parked or had been saved.
// It has one that the server has refused as deleted or changed among its conflicts.
func (p *player) judgeLostAgain(t *tablet, c *call, conflicts []officeConflict) *Failure {
	isIts := func(o officeConflict) bool {
		return !applies(o.Code) && o.Author == c.author && c.touches(idOf(o.Record))
	}
	if (t.givenUp() | t.failed&p.model.savedBefore).has(c.number) && !slices.ContainsFunc(conflicts, isIts) {
		return failf("office-unaware-restore", "%v has not applied since a restore, and the office does not have it", c)
	}
	return nil
}

// mayBeFrozen reports whether the store may no longer have the record that an edit's author saw: after a restore, or behind a parked call or a move.
func (m *model) mayBeFrozen(e *edit, f fates) bool {
	return m.isBehindMove(e) || m.touching(m.restored&(e.call.after|one(e.call.number)), e.id) != 0 || f.parked != 0
}

func (m *model) isBehindMove(e *edit) bool {
	for n := range m.touching(e.call.after, e.id).each() {
		if m.calls[n].edits[0].op == client.OpMove {
			return true
		}
	}
	return false
}

// noteFrozen is for such an edit's failed forerunner. The store cannot take its part out of a sum, nor change an edit that had been saved.
func (x *expectation) noteFrozen(failed *edit, saved bool) {
	changed := failed.values.slots() | failed.sets()
	if !saved {
		changed &= one(int(number)) | one(int(list))
	}
	x.frozen, x.blurred = true, x.blurred|changed
}

// mayBeAbortedAsFrozen reports whether a call has a put which the store may be unable to give the fields of an earlier call that has failed.
// That takes a move or a parked call of the same id.
func (m *model) mayBeAbortedAsFrozen(failed, c *call, f fates) bool {
	return !f.parked.has(failed.number) && slices.ContainsFunc(c.edits, func(e *edit) bool {
		return e.op == client.OpPut && failed.touches(e.id) && (m.isBehindMove(e) || m.touching(c.after&f.parked, e.id) != 0)
	})
}
