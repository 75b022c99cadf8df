package stories

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/grouplog/grouplog/client"
)

// This file is what the app does offline.

// apply makes a step's edits, and leaves out those whose record is not shown.
func (p *player) apply(orders []order) error {
	t := p.tablet
	var edits []*edit
	records := t.records
	for _, o := range orders {
		if o.fromForm {
			if e := p.fromForm(o); e != nil {
				edits = append(edits, e)
			}
			continue
		}
		if o.region == anywhere {
			o.region = t.shownIn(o.id)
			if o.region == anywhere && o.op == "create" {
				o.region = t.lastIn[o.id]
				if len(edits) > 0 {
					o.region = edits[0].region
				}
			}
		}
		if o.region == anywhere {
			continue
		}
		if e := o.edit(records[o.id][o.region]); e != nil {
			edits = append(edits, e)
			records[o.id][o.region] = e.alone(e.seen)
		}
	}
	return p.queue(edits, nil)
}

// queue gives edits to Apply, or to ResolveAll with some problems.
func (p *player) queue(edits []*edit, resolving []*problem) error {
	t, m := p.tablet, p.model
	calls, refusals := p.divide(edits)
	if len(calls) == 0 || len(m.calls)+len(calls) > maxCalls || slices.Contains(refusals, unclear) {
		p.skip()
		return nil
	}
	var made []client.Edit
	for _, e := range edits {
		source, err := p.sourceOf(e)
		if err != nil {
			return err
		}
		given := *e
		if e.stale != nil {
			given.values = *e.stale
		}
		made = append(made, madeFrom(p.clientEdit(&given), source, e.unnamed))
	}
	var err error
	var retries set
	if resolving == nil {
		err = t.Apply(made...)
	} else {
		err = t.ResolveAll(problemIDs(resolving), made...)
		retries = one(resolving[0].call) | m.calls[resolving[0].call].retries
	}
	got := client.Code(err)
	if errors.Is(err, client.ErrNotFound) {
		got = notFound
	} else if err == nil {
		got = accepted
	}
	if (err != nil || len(refusals) > 0) && !slices.Contains(refusals, got) {
		return failf("apply", "%v returns %v, and should return one of %q", edits, err, refusals)
	}
	if err != nil {
		p.note("refused: %s", got)
		p.count("refused by Apply")
		return nil
	}
	for _, old := range resolving {
		old.resolved = true
	}
	if rejected, err := p.judgeStrangers(edits); rejected || err != nil {
		return err
	}
	return p.enrol(calls, retries)
}

// What Apply can refuse with, besides a code.
const (
	notFound = "not found"
	accepted = "accepted" // among the reasons, this makes the others optional
	unclear  = "unclear"  // the manual does not tell, so the story leaves the step out
)

// divide returns one call for each region, and the reasons that Apply has to refuse the edits. It notes what each edit sees.
func (p *player) divide(edits []*edit) (calls []*call, refusals []string) {
	t := p.tablet
	records := t.records
	var edited [ids]*edit
	for _, e := range edits {
		i := slices.IndexFunc(calls, func(c *call) bool { return c.region == e.region })
		if i < 0 {
			i, calls = len(calls), append(calls, &call{author: t.user, made: time.Now(), region: e.region})
		}
		e.call, calls[i].edits = calls[i], append(calls[i].edits, e)
		e.seen, e.bases = records[e.id][e.region], p.model.bases(&t.view, e.ref)
		e.calm = !t.changed.has(int(e.id)) && !t.narrowed && (e.op != client.OpPut || e.seen.exists() || !p.hasFailedMove(e.id))
		e.calm = e.calm && (e.op != client.OpPut || !p.isEditedByOthers(e.id))
		if e.op == client.OpPut && e.unclear() && !e.seen.exists() && e.require != (values{}) && e.meets(e.seen) { // it may be for the record that has gone
			refusals = append(refusals, "precondition_failed", accepted)
		}
		before := edited[e.id]
		switch {
		case before != nil && (before.form != nil || e.form != nil || before.op == client.OpPut && before.unclear()):
			refusals = append(refusals, unclear)
		case before != nil && (before.region != e.region || e.seen.exists() && !t.needs.cover(e.region, e.seen)):
			refusals = append(refusals, unclear)
		case len(e.call.edits) > 1 && (e.op == client.OpMove || e.call.edits[0].op == client.OpMove):
			refusals = append(refusals, unclear)
		case e.form != nil && e.op == client.OpMove && records[e.id][e.to].exists():
			refusals = append(refusals, unclear)
		case e.form != nil:
			refusals = append(refusals, e.catchUp(t.whole, e.form.restoresHeard < p.model.restores)...)
		case !e.seen.exists() && e.op != client.OpPut && e.op != client.OpDelete:
			refusals = append(refusals, notFound)
		case !e.meets(e.seen):
			refusals = append(refusals, "precondition_failed")
		case e.op == client.OpMove && records[e.id][e.to].exists():
			refusals = append(refusals, unclear)
		}
		e.fillIn()
		records[e.id][e.region], edited[e.id] = e.alone(e.seen), e
	}
	return calls, refusals
}

// enrol gives the model the calls that have just been queued.
func (p *player) enrol(calls []*call, retries set) error {
	t, m := p.tablet, p.model
	listed, err := t.Unsaved()
	if err != nil {
		return err
	}
	listed = slices.DeleteFunc(listed, func(c client.Call) bool {
		n, known := t.numbers[c.ID]
		return known && t.live().has(n)
	})
	for _, c := range calls {
		i := slices.IndexFunc(listed, func(l client.Call) bool { return idOf(l.Edits[0].ID) == c.edits[0].id })
		if i < 0 && retries == 0 || len(listed) > len(calls) {
			return failf("unsaved-missing", "Unsaved should have %d new calls, and has %+v", len(calls), listed)
		}
		c.number, c.after, c.retries, c.since = len(m.calls), t.live(), retries, m.leastIndexes()
		c.restoresHeard = t.restoresHeard
		for _, e := range c.edits {
			if e.backdated {
				c.since[e.id], c.restoresHeard = e.form.since[e.id], min(c.restoresHeard, e.form.restoresHeard)
			}
		}
		m.calls = append(m.calls, c)
		t.listedIn[c.number] = c.region
		if i < 0 {
			t.saved, t.unlisted = t.saved|one(c.number), t.unlisted|one(c.number)
		} else {
			t.numbers[listed[i].ID], t.unsaved = c.number, t.unsaved|one(c.number)
			p.learnOpenValues(c, listed[i].Edits)
		}
		p.note("%v", c)
		p.count("calls")
		for _, e := range c.edits {
			if err := errors.Join(p.judgeLeftOut(e), p.dismissReplaced(e)); err != nil {
				return err
			}
		}
		if retries != 0 {
			if err := p.dismissOutdated(c); err != nil {
				return err
			}
		}
	}
	problems, err := t.Problems()
	if err != nil {
		return err
	}
	return m.keep(func(w *world) *Failure {
		for _, c := range calls {
			parked := slices.ContainsFunc(problems, func(p client.Problem) bool { // judgeParked sees to those
				_, known := t.numbers[p.Call]
				return !known && p.Kind == client.Parked && c.touches(idOf(p.Edit.ID))
			})
			if t.unlisted.has(c.number) && !parked && !hasEverApplied(&w.server, c.retries) {
				return failf("unsaved-missing", "%v is not among the unsaved calls", c)
			}
		}
		return nil
	})
}

// withdraw takes back the nth unsaved call, counting round.
func (p *player) withdraw(nth int) error {
	t := p.tablet
	calls, err := t.Unsaved()
	if err != nil || len(calls) == 0 {
		return err
	}
	c := calls[(nth+len(calls)-1)%len(calls)]
	n := t.numbers[c.ID]
	switch err := t.Withdraw(c.ID); {
	case c.Sent && errors.Is(err, client.ErrSent):
		p.note("call %d has been sent", n+1)
	case c.Sent || err != nil:
		return failf("withdraw", "Withdraw of %v, whose Sent is %v, returns %v", p.model.calls[n], c.Sent, err)
	default:
		p.note("call %d", n+1)
		p.count("withdrawn")
		t.withdrawn, t.unsaved = t.withdrawn|one(n), t.unsaved&^one(n)
		if p.model.restored.has(n) { // a store learns who is signed in only with the next edit or sync
			if err := t.dismissLost(c.ID, t.everSaved.has(n)); err != nil {
				return err
			}
		}
		// A lost call has become a problem. A later restore, of which the store has not heard, may have brought it back.
		if !t.inherited.has(n) && (!t.everSaved.has(n) || t.restoresHeard == p.model.restores) {
			return p.model.keep(func(w *world) *Failure {
				if w.outcomes[n].applied() {
					return failf("withdraw", "%v was withdrawn, though it had applied", p.model.calls[n])
				}
				return nil
			})
		}
	}
	return nil
}

// dismissLost ends the problem that Withdraw makes of an absent user's lost call. The call is then like any other that was withdrawn.
func (t *tablet) dismissLost(call int64, saved bool) error {
	problems, err := t.Problems()
	found := false
	for _, p := range problems {
		if p.Call == call && p.Code == "lost_by_restore" {
			found, err = true, errors.Join(err, t.Resolve(p.ID))
		}
	}
	if err == nil && found != saved {
		return failf("withdraw", "a withdrawn call had been saved: %v, but has left a problem: %v", saved, found)
	}
	return err
}

// unresolved returns the problems of the nth call that has any of those wanted, counting round.
func (t *tablet) unresolved(nth int, wanted func(*problem) bool) (found []*problem) {
	var calls []int
	for i := range t.problems {
		if p := &t.problems[i]; !p.resolved && wanted(p) {
			calls, found = addNew(calls, p.call), append(found, p)
		}
	}
	return slices.DeleteFunc(found, func(p *problem) bool { return p.call != calls[(nth+len(calls)-1)%len(calls)] })
}

func problemIDs(problems []*problem) (ids []int64) {
	for _, p := range problems {
		ids = append(ids, p.ID)
	}
	return ids
}

// retry makes a failed call again, each edit where its record now shows, without what the rule refuses or has counted already.
func (p *player) retry(nth int) error {
	t := p.tablet
	problems := t.unresolved(nth, func(p *problem) bool { return !p.applies() && (p.Kind != client.Parked || p.Code == outcomeUnknown) })
	var edits []*edit
	records := t.records
	for _, old := range problems {
		e := old.edit
		if old.Code == "repeated" && e.grows() {
			continue
		}
		e.repeats = p.model.repeatedBy(old)
		e.failedPut = p.putOf(old, edits)
		if r := t.shownIn(e.id); r != anywhere {
			e.region = r
		} else if e.op != client.OpPut {
			continue
		} else if e.values[place] == "" {
			e.values[place] = placeNames[:1]
		}
		if e.values[bad] == "" && (e.op != client.OpMove || e.to != e.region) {
			p.takeUpChanges(&e, e.failedPut, records[e.id][e.region])
			edits, records[e.id][e.region] = append(edits, &e), e.alone(records[e.id][e.region])
		}
	}
	if len(edits) > 0 {
		p.count("retries")
	}
	return p.queue(edits, problems)
}

func (p *player) dismiss(nth int) error {
	problems := p.tablet.unresolved(nth, func(*problem) bool { return true })
	if len(problems) == 0 {
		return nil
	}
	for _, old := range problems {
		old.resolved = true
	}
	return p.tablet.ResolveAll(problemIDs(problems))
}

// setNeeds takes words such as A for a whole region, B:p for a place, and C:pq for a range of them.
func (p *player) setNeeds(words []string) error {
	t := p.tablet
	var needs []client.Need
	t.needs, t.watched = places{}, false
	for _, word := range words {
		name, at, narrow := strings.Cut(word, ":")
		r := parseRegion(name)
		if r == anywhere || !strings.Contains(placeNames, at) {
			return errors.New("there is no such need")
		}
		need := client.Need{Region: p.regions[r], Type: recordType}
		switch {
		case !narrow:
			at = placeNames
		case len(at) == 1:
			need.Under = at
		default:
			need.From, need.To = at[:1], at[len(at)-1:]
		}
		needs = append(needs, need)
		t.needs[r] |= (one(len(at)) - 1) << strings.Index(placeNames, at)
	}
	for r := range t.whole {
		t.whole[r] &= t.needs[r]
		t.narrowed = t.narrowed || t.needs[r] != everywhere
	}
	return t.SetNeeds(needs...)
}
