package stories

import (
	"cmp"
	"slices"
	"sync"

	"github.com/grouplog/grouplog/client"
)

// This file is the manual's table of edits: what each does "if someone else has changed the record".

// fates say which of an edit's forerunners have had their effect.
type fates struct {
	failed set
	unsure set // applied in part, or perhaps by another copy of the store
	parked set // those of the unsure that the store has given up

	repeated set // those of the failed whose add or append has counted already, and must not again by a put
}

// expectation is what an edit's author may count on finding: what they saw, less the effects of their own calls that have failed.
// There are several where the manual, or what the app can read, leaves it open.
type expectation struct {
	records []content
	thinned bool
	wished  set  // the slots that failed calls have changed
	parked  set  // the slots whose values, as its author saw them, have parked adds or appends in them
	blurred set  // the slots in which it may meet a conflict all the same
	frozen  bool // the store may be unable to work it out again, so that a delete may fail needlessly
}

func (x expectation) some(is func(content) bool) bool { return slices.ContainsFunc(x.records, is) }

func (x expectation) mayHave(s slot, value string) bool {
	return x.some(func(c content) bool { return c[s] == value })
}

func (x expectation) mayLack(s slot, value string) bool {
	return x.some(func(c content) bool { return c[s] != value })
}

type expectationKey struct {
	edit *edit
	fates
}

// expects works out an edit's expectation.
func (m *model) expects(e *edit, f fates) expectation {
	earlier := m.touching(one(e.call.number)-1, e.id) // the fates of the others would only multiply the keys
	f = fates{f.failed & earlier, f.unsure & earlier, f.parked & earlier, f.repeated & earlier}
	key := expectationKey{e, f}
	x, known := m.expectations[key]
	if known {
		return x
	}
	for _, b := range e.bases {
		if (b.laid|b.holds)&(f.failed|f.unsure) == 0 {
			x.records = addNew(x.records, e.seen)
			continue
		}
		x.records = x.thin(append(x.records, m.replay(e, b, f, &x)...))
		for n := range ((b.laid | b.holds) & (f.failed | f.unsure)).each() {
			for _, failed := range m.calls[n].edits {
				if failed.id == e.id { // what its author had not seen beneath it, the later ones have not either
					x.blurred |= failed.doubted()
					if m.mayBeFrozen(e, f) {
						x.noteFrozen(failed, m.savedBefore.has(e.call.number))
					}
				}
				if failed.id == e.id && failed.grows() {
					x.wished |= failed.values.slots()
					for s := range slots {
						if failed.growsIn(s) && (f.parked.has(n) || f.repeated.has(n) && failed.repeated) && m.sawPart(e, failed, s).may {
							x.parked |= one(int(s))
						}
					}
				} else if failed.id == e.id {
					x.wished |= failed.sets()
				}
			}
		}
	}
	if e.backdated {
		x.records = distinct(slices.Concat(x.records, e.form.known))
	}
	m.expectations[key] = x
	return x
}

// mostExpected is how many records an expectation keeps whole.
const mostExpected = 32

// thin returns few records that have among them every value of these. Fields merge one by one, so their combinations matter only to a delete.
func (x *expectation) thin(records []content) (few []content) {
	records = distinct(records)
	if len(records) <= mostExpected {
		return records
	}
	x.thinned = true
	var columns [slots][]string
	for _, record := range records {
		for s, value := range record {
			if record.exists() {
				columns[s] = append(columns[s], value)
			}
		}
	}
	rows := 0
	for s := range columns {
		columns[s] = distinct(columns[s])
		rows = max(rows, len(columns[s]))
	}
	few = make([]content, rows)
	for row := range few {
		for s, column := range columns {
			few[row][s] = column[row%len(column)]
		}
	}
	if slices.Contains(records, content{}) {
		few = append(few, content{})
	}
	return few
}

// replay returns what the edit's author would have seen, had the failed calls never been made.
func (m *model) replay(e *edit, b base, f fates, x *expectation) []content {
	records := []content{b.content}
	// Only a restore can undo a call that the copy held. The copy cannot tell what lay beneath.
	for _, n := range slices.Backward(slices.Collect((b.holds & e.call.after & (f.failed | f.unsure)).each())) {
		records = spread(x.thin(records), func(record content, ch *choices) content {
			if m.calls[n].touches(e.id) && ch.allowed(true, f.unsure.has(n)) {
				return m.takeBack(m.calls[n], e, record, b, f, ch)
			}
			return record
		})
	}
	for n := range b.laid.each() {
		records = spread(x.thin(records), func(record content, ch *choices) content {
			if f.failed.has(n) || f.unsure.has(n) && ch.either() {
				return m.uncover(m.calls[n], e, record, b, f, x.thinned, ch)
			}
			counted := func(o *edit) bool { return m.hasCounted(o, b.holds|b.laid&(one(n)-1)) }
			return m.lay(slices.DeleteFunc(slices.Clone(m.calls[n].edits), counted), e.id, record, f, ch)
		})
	}
	return spread(records, func(record content, ch *choices) content {
		return m.lay(e.call.edits[:slices.Index(e.call.edits, e)], e.id, record, f, ch)
	})
}

// uncover takes the place of a failed call. What a download has changed beneath that call was never shown,
// so there later authors still expect what its own author did.
func (m *model) uncover(c *call, later *edit, record content, b base, f fates, thinned bool, ch *choices) content {
	i, either := later.id, ch.either
	if thinned { // only each field's values count, and one choice for all fields gives those
		either = sync.OnceValue(either)
	}
	first := slices.IndexFunc(c.edits, func(e *edit) bool { return e.id == i })
	same := func(earlier base) bool { return earlier.content == b.content && !b.holds.has(c.number) }
	if slices.ContainsFunc(c.edits[first].bases, same) && ch.either() {
		return record // nothing has been downloaded since
	}
	x := m.expects(c.edits[first], f)
	before := x.records[ch.among(len(x.records))]
	for _, e := range c.edits {
		switch {
		case e.id != i:
		case e.op == client.OpDelete || e.op == client.OpPut && e.overwriting:
			if before != record && ch.allowed(true, !before.exists() || !record.exists()) {
				return before
			}
		case record.exists() && before.exists():
			x, sets := m.expects(e, f), e.sets()
			for s := range slots {
				if record[s] == before[s] {
					continue
				}
				changes := e.op == client.OpPut && s != place && x.mayLack(s, e.values[s])
				if sets.has(int(s)) || changes && (!x.mayHave(s, e.values[s]) && !m.shownThrough(e, later, s) || either()) {
					record[s] = before[s]
				}
			}
		}
	}
	return record
}

// shownThrough reports whether a later author has seen a value that a put and the tablet's edits since cannot have made,
// so that the put cannot have covered the field.
func (m *model) shownThrough(put, later *edit, s slot) bool {
	own := []string{put.values[s]}
	for _, e := range m.between(put.call, later) {
		if e.sets().has(int(s)) {
			return false
		}
		if e.growsIn(s) {
			for _, value := range own {
				own = addNew(own, grown(s, value, e.values[s]))
			}
		}
	}
	return later.seen.exists() && !slices.Contains(own, later.seen[s])
}

// between returns the edits that lie between a call and a later edit, and have that one's id.
func (m *model) between(c *call, later *edit) (edits []*edit) {
	for n := range (later.call.after &^ (one(c.number+1) - 1)).each() {
		edits = slices.Concat(edits, m.calls[n].edits)
	}
	edits = slices.Concat(edits, later.call.edits[:slices.Index(later.call.edits, later)])
	return slices.DeleteFunc(edits, func(e *edit) bool { return e.id != later.id })
}

// takeBack is uncover for a call that the record holds, with the store's later calls on top of it.
func (m *model) takeBack(c *call, later *edit, held content, b base, f fates, ch *choices) content {
	record := m.uncover(c, later, held, b, f, false, ch)
	for _, e := range c.edits {
		for s := range e.sets().each() {
			// Somebody else has replaced the call's value since, and would have replaced the one beneath.
			left := func(o *edit) bool { return o.id == e.id && o.alone(o.seen)[s] == held[s] }
			grown := func(o *edit) bool { return o.grows() && o.values[s] != "" }
			covered := f.parked.has(c.number) && later.seen[s] == e.alone(e.seen)[s] // a clone has laid it over the other copy's value
			if e.id == later.id && !covered && record.exists() && held.exists() && !slices.ContainsFunc(c.edits, left) && !slices.ContainsFunc(m.between(c, later), grown) {
				record[s] = held[s]
			}
		}
	}
	uncovered := record
	for _, e := range slices.Backward(c.edits) {
		for s, value := range e.values.each() {
			// Taking back a later call that replaced the sum has left what its author expected, which lacks this call's part already.
			replaced := func(o *edit) bool {
				return (b.holds & f.failed).has(o.call.number) && (o.op == client.OpPut || o.sets().has(int(s))) && m.expects(o, f).mayHave(s, held[s]) && o.seen[s] != held[s]
			}
			if e.id == later.id && e.growsIn(s) && uncovered[s] == held[s] && held[s] != "" && !slices.ContainsFunc(m.between(c, later), replaced) {
				record[s] = shrunk(s, record[s], value, e.seen[s] == "")
			}
		}
	}
	for n := range (b.holds & later.call.after &^ (one(c.number+1) - 1) &^ f.failed).each() {
		if f.unsure.has(n) && m.calls[n].touches(later.id) && ch.either() { // it has been taken back too
			continue
		}
		for _, e := range m.calls[n].edits {
			for s := range slots {
				switch {
				case e.id != later.id || !record.exists() || !held.exists():
				case !slices.ContainsFunc(e.bases, func(o base) bool { return o.who == b.who }) && e.region != later.region:
				case e.sets().has(int(s)) || e.op == client.OpPut && s != place:
					record[s], uncovered[s] = held[s], held[s]
				case uncovered[s] != held[s]:
					record[s] = e.alone(record)[s]
				}
			}
		}
	}
	return record
}

// lay returns a record as reads show it beneath these edits.
func (m *model) lay(edits []*edit, i id, record content, f fates, ch *choices) content {
	for _, e := range edits {
		if e.id == i {
			record = m.layOne(e, record, f, ch)
		}
	}
	return record
}

// layOne is lay for one edit. Only the server judges a condition, or whether a record has changed too much to be deleted.
func (m *model) layOne(e *edit, record content, f fates, ch *choices) content {
	if e.op == client.OpDelete {
		return content{}
	}
	x := m.expects(e, f)
	if e.mustBeNew && record.exists() && ch.either() {
		x = expectation{records: []content{{}}}
	}
	unconditional := *e
	unconditional.require, unconditional.mustBeNew = values{}, false
	return merge(&unconditional, record, x, false, ch).record
}

// merged is the result of one edit.
type merged struct {
	record                   content
	failure                  string // the code of the problem, if it stops its call
	overwrote, kept, removed values // what each kind of conflict has lost
}

// merge applies an edit to a record that others may have changed. A tablet does not know the policy, and a server does.
func merge(e *edit, record content, x expectation, onServer bool, ch *choices) merged {
	r := merged{record: record}
	r.failure = obstacle(e, record, x, ch)
	if r.failure != "" {
		return r
	}
	if e.op == client.OpDelete || !record.exists() || e.overwriting {
		if !record.exists() || e.overwriting && record[place] != e.seen[place] && e.seen.exists() && ch.either() {
			record = content{place: e.seen[place]}
			if other := x.records[ch.among(len(x.records))]; other.exists() && ch.either() {
				record[place] = other[place]
			}
		}
		r.record = e.alone(record)
		return r
	}
	for s := range slots {
		value := e.values[s]
		switch {
		case value == "" && (s == place || e.op != client.OpPut):
		case e.grows() && s != place:
			existed := record[s] == "" && (x.mayLack(s, "") || e.doubts(s) || x.blurred.has(int(s)) || e.seen[s] != "" && !onServer)
			if ch.allowed(existed, !onServer || x.mayHave(s, "") || e.seen[s] == "") {
				r.removed[s] = value
			} else {
				r.record[s] = grown(s, record[s], value)
			}
		case record[s] == stored(value):
		case e.op == client.OpPut && x.parked.has(int(s)) && e.seen[s] == value:
			// "It does not repeat a parked add or append."
		case (e.op == client.OpPut || s == place) && ch.allowed(x.mayHave(s, value) || e.leavesAsRead(s) || e.takesOver(s),
			(x.mayLack(s, value) || e.seen[s] != value || s == place || x.wished.has(int(s))) && !e.takesOver(s) || e.doubts(s)):
			// A put merges as a patch of what it changes, and this it does not.
		case !ch.allowed((x.mayLack(s, record[s]) || e.doubts(s) || x.blurred.has(int(s))) && (onServer || s == serverWins),
			(x.mayHave(s, record[s]) || e.seen[s] == record[s] || e.form != nil && e.form.knows(s, record[s])) && e.mayReplace(s, record[s]) || !onServer):
			r.record[s] = stored(value)
		case s == serverWins:
			r.kept[s] = cmp.Or(value, removed)
		default:
			r.record[s], r.overwrote[s] = stored(value), cmp.Or(record[s], removed)
		}
	}
	return r
}

// omit leaves out values that a problem has listed as not applied, which a call that is offered again after a restore must not apply.
func (r *merged) omit(lost set, before content, e *edit, ch *choices) {
	for s := range lost.each() {
		if len(e.call.edits) > 1 && ch.either() {
			continue // the problem may be another edit's
		}
		r.record[s] = before[s]
		if (r.kept[s] != "" || r.removed[s] != "") && ch.either() {
			r.kept[s], r.removed[s] = "", ""
		}
	}
}

// obstacle returns the code of what keeps an edit from applying, if anything does.
func obstacle(e *edit, record content, x expectation, ch *choices) string {
	expected, unexpected := x.some(content.exists) || e.unclear(), x.mayHave(place, "") || !e.seen.exists() || e.form != nil && !e.form.seen.exists()
	switch {
	case record.exists():
	case e.op == client.OpDelete && !e.meets(record) && ch.either():
	case e.op == client.OpDelete:
		// The record is gone, as its author wished. But the rest of a call may have counted on being the one to delete it.
		if len(e.call.edits) > 1 && ch.allowed(expected || e.seen.exists() || e.overwriting, unexpected || e.overwriting) {
			return "deleted"
		}
	case e.op != client.OpPut:
		return "deleted"
	case !e.overwriting && ch.allowed(expected, unexpected):
		return "deleted"
	}
	if e.op == client.OpDelete && record.exists() && !e.overwriting {
		same, seen := true, true
		for s, value := range record {
			same, seen = same && x.mayHave(slot(s), value), seen && e.mayReplace(slot(s), value)
		}
		same = same && slices.Contains(x.records, record)
		changed := x.some(func(c content) bool { return c != record }) || !e.seen.exists() || e.backdated || e.doubted()|x.blurred != 0 || x.frozen
		same = (same || record == e.seen) && seen || e.form != nil && record == e.form.seen
		if ch.allowed(changed, same || !e.meets(record)) {
			return "changed"
		}
	}
	if !e.meets(record) {
		return "precondition_failed"
	}
	return ""
}
