package stories

import (
	"cmp"
	"errors"
	"slices"

	"github.com/grouplog/grouplog/client"
)

// This file is "a put that resolves a failed put leaves alone the fields that neither has changed". The app always gives the stale record.

// putOf returns the put that a problem holds, or nil. Of equal ones it returns the first that is not among those retried so far.
func (p *player) putOf(old *problem, retried []*edit) *edit {
	for _, o := range p.model.calls[old.call].edits {
		taken := slices.ContainsFunc(retried, func(e *edit) bool { return e.failedPut == o })
		if o.op == client.OpPut && old.edit.op == client.OpPut && !taken && o.holds(&old.edit, 0, p.model.restored.has(old.call)) {
			return o
		}
	}
	return nil
}

// takeUpChanges gives a put that is made again what its record now has in the fields which it had not changed.
// A value that it had from an earlier call which has failed is its own: "a put gives the record its fields even if an earlier edit fails".
// The manual does not say so of a sum, nor of a call that has applied in part, in another history or on another copy.
func (p *player) takeUpChanges(e, failed *edit, now content) {
	if e.op != client.OpPut || e.overwriting || e.mustBeNew || !now.exists() || failed == nil {
		return
	}
	f := p.tablet.knownFates()
	x, sure := p.model.expects(failed, f), !p.model.hasRestored() && !p.copied && p.model.touching(f.unsure, e.id) == 0
	e.stale = new(e.values)
	for s := place + 1; s < slots; s++ {
		// The library may be unable to tell whether a removal was meant. A value that has lost is in its own problem, and "is not offered again".
		if failed.unclear() && e.values[s] == "" && failed.seen[s] != "" || failed.lost.has(int(s)) || failed.mayBeOldForm(s) {
			e.values[s], e.open = now[s], e.open|one(int(s))
			continue
		}
		if e.values[s] != failed.seen[s] || sure && s != number && s != list && !x.mayHave(s, e.values[s]) {
			continue
		}
		e.values[s], e.open = now[s], e.open|x.wished&one(int(s))
	}
	if e.values[place] == failed.seen[place] {
		e.values[place], e.open = "", e.open|x.wished&one(int(place))
	} else if failed.mayBeOldForm(place) && e.values[place] != now[place] {
		e.values[place], e.open = "", e.open|one(int(place))
	}
}

// mayBeOldForm reports whether the library may take a value that a put's author has typed for one that the record had before it left.
// It then leaves that out of the retry, and judgeLeftOut requires a conflict to hold it.
func (e *edit) mayBeOldForm(s slot) bool {
	return e.staysPut() && e.values[s] != "" && e.values[s] != e.seen[s]
}

// learnOpenValues notes which of the allowed values the library has queued for a call.
func (p *player) learnOpenValues(c *call, listed []client.Edit) {
	if len(listed) != len(c.edits) || !slices.ContainsFunc(c.edits, func(e *edit) bool { return e.open != 0 }) {
		return
	}
	records := p.tablet.records
	for i, e := range c.edits {
		got, _ := p.modelEdit(listed[i]) // readUnsaved reports one that cannot be read
		for s := range e.open.each() {
			if got.values[s] == e.stale[s] {
				e.values[s] = e.stale[s]
			}
		}
		if !e.backdated {
			e.seen = records[e.id][e.region]
		}
		records[e.id][e.region] = e.alone(e.seen)
	}
}

// dismissOutdated ends the conflict of a put that has just been retried: if "a sum is outdated, a kept_server conflict holds the values that it left out".
// It leaves any other conflict, which then fails the story.
func (p *player) dismissOutdated(c *call) error {
	problems, err := p.tablet.Problems()
	for _, e := range c.edits {
		left := p.leftOut(e)
		for _, found := range problems {
			lost, failure := valuesOf(found.Lost, found.LostPlace)
			if n, known := p.tablet.numbers[found.Call]; known && n == c.number && found.Code == "kept_server" && idOf(found.Edit.ID) == e.id && lost == left {
				err = errors.Join(err, failure, p.tablet.Resolve(found.ID))
			}
		}
	}
	return err
}

// leftOut returns the values that a retried put was given and does not set, if one of them is a sum with a failed add or append in it.
func (p *player) leftOut(e *edit) (left values) {
	outdated := false
	for s := place; s < slots && e.stale != nil; s++ {
		if e.stale[s] == e.values[s] || s == place && e.stale[s] == e.seen[s] {
			continue
		}
		left[s] = cmp.Or(e.stale[s], removed)
		for n := range p.tablet.dropped().each() {
			for _, part := range p.model.calls[n].edits {
				outdated = outdated || part.id == e.id && part.growsIn(s) && p.model.hasPart(e.failedPut, part, s).may
			}
		}
	}
	if !outdated {
		return values{}
	}
	return left
}
