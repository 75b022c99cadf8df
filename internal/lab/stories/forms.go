package stories

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"iter"
	"slices"

	"github.com/grouplog/grouplog/client"
)

// This file is "an edit destroys nothing that its writer never saw", for an app that is slower than its syncs.

// form is a record that the app has read, and keeps on the screen or in a draft.
type form struct {
	ref
	draft []byte // the record as JSON, since a form outlives the app
	seen  content
	bases []base
	calls int // how many had been made

	since         [ids]int // as for a call
	restoresHeard int

	known  []content // once it is saved: what it showed, with or without the store's edits since
	shaken bool      // likewise: an edit that it showed, or one since, has failed, so that known may lack a value
}

// reads are the ways in which an app can fill a form.
var reads = []string{"get", "list", "select", "query", "search"}

// openForm reads a record where it is shown, or else where it last was.
func (p *player) openForm(i id, read string) error {
	t := p.tablet
	at := ref{t.lastIn[i], i}
	record, err := p.readBy(read, at)
	if err != nil {
		return err
	}
	f := &form{ref: at, seen: t.records[i][at.region], bases: p.model.bases(&t.view, at), calls: len(p.model.calls), since: p.model.leastIndexes()}
	f.restoresHeard = t.restoresHeard
	f.draft, err = json.Marshal(record)
	t.forms[i] = f
	p.note("%v shows %s", at, f.seen.show())
	p.count("forms opened")
	return err
}

// readBy reads a record as the app, and requires it to be what Select has. One that is not found has only its name.
func (p *player) readBy(read string, at ref) (client.Record, error) {
	t, ctx, name := p.tablet, context.Background(), p.clientRef(at)
	want := t.records[at.id][at.region]
	record, found, err := client.Record{Ref: name}, false, error(nil)
	take := func(records iter.Seq2[client.Record, error]) {
		for r, failure := range records {
			err = errors.Join(err, failure)
			if r.Ref == name {
				record, found = r, true
			}
		}
	}
	switch {
	case read == "list":
		take(t.List(ctx, name.Region, name.Type))
	case read == "select":
		take(t.Select(ctx, "region = ? AND id = ?", name.Region, name.ID))
	case read == "query":
		take(t.query(name))
	case read == "search" && want[fieldA] != "":
		take(t.searchFor(want[fieldA]))
	default:
		take(t.getIfAny(name))
	}
	var got content
	if err == nil && found {
		got, err = valuesOf(record.Fields, &record.Place)
	}
	if err == nil && got != want {
		err = failf("get", "the read %q has %s as %v, and Select has %s", read, got.show(), at, want.show())
	}
	return record, err
}

func (t *tablet) getIfAny(name client.Ref) iter.Seq2[client.Record, error] {
	return func(yield func(client.Record, error) bool) {
		if record, err := t.Get(context.Background(), name); !errors.Is(err, client.ErrNotFound) {
			yield(record, err)
		}
	}
}

func (t *tablet) query(name client.Ref) iter.Seq2[client.Record, error] {
	return func(yield func(client.Record, error) bool) {
		rows, err := t.Query(context.Background(), "SELECT place, fields, version(key, fields) FROM records WHERE region = ? AND id = ?", name.Region, name.ID)
		if err != nil {
			yield(client.Record{}, err)
			return
		}
		defer rows.Close()
		if record := (client.Record{Ref: name}); rows.Next() {
			err := rows.Scan(&record.Place, &record.Fields, &record.Version)
			yield(record, err)
		} else if err := rows.Err(); err != nil {
			yield(client.Record{}, err)
		}
	}
}

func (t *tablet) searchFor(word string) iter.Seq2[client.Record, error] {
	return func(yield func(client.Record, error) bool) {
		all, err := t.Search(context.Background(), client.Search{Text: word})
		if err != nil {
			yield(client.Record{}, err)
		}
		for _, found := range all {
			if !yield(found.Record, nil) {
				return
			}
		}
	}
}

// fromForm returns what an order comes to on its id's form, and closes that. The manual does not say what a form is for
// once the app itself has moved, deleted or created its record, so then there is no edit.
func (p *player) fromForm(o order) *edit {
	t, m := p.tablet, p.model
	if t.forms[o.id] == nil {
		return nil
	}
	f := new(*t.forms[o.id]) // a copy of the store may have it too
	t.forms[o.id], o.region = nil, f.region
	e := o.edit(f.seen)
	if e == nil || !f.seen.exists() && e.op != client.OpPut || f.seen.exists() && e.mustBeNew {
		return nil
	}
	for n := range m.touching(t.withdrawn, o.id).each() {
		if m.calls[n].edits[0].op == client.OpMove && slices.ContainsFunc(f.bases, func(b base) bool { return b.laid.has(n) }) {
			return nil // taking a move back moves the record too
		}
	}
	e.form, f.known = f, []content{f.seen}
	for n := range m.touching(t.all()&^(one(f.calls)-1), o.id).each() {
		for _, own := range m.calls[n].edits {
			if own.id != o.id {
				continue
			}
			if own.op == client.OpMove || own.op == client.OpDelete || own.creates() || own.region != f.region || !f.seen.exists() {
				return nil
			}
			if !t.live().has(n) {
				f.shaken = true
				continue
			}
			f.known = spread(f.known, func(record content, ch *choices) content { return own.changes(record, ch.either()) })
		}
	}
	lost := t.knownFates()
	f.shaken = f.shaken || slices.ContainsFunc(f.bases, func(b base) bool { return m.touching((b.laid|b.holds)&(lost.failed|lost.unsure), o.id) != 0 })
	p.count("forms saved")
	if t.records[o.id][f.region] != f.seen {
		p.count("forms saved that were outdated")
	}
	return e
}

// changes returns a record with or without what an edit has changed.
func (e *edit) changes(record content, with bool) content {
	after := e.alone(record)
	for s := range slots {
		if with && (e.growsIn(s) || e.sets().has(int(s))) {
			record[s] = after[s]
		}
	}
	return record
}

// knows reports whether the author of an edit has seen a value, or given it to the field.
func (f *form) knows(s slot, value string) bool {
	return slices.ContainsFunc(f.known, func(c content) bool { return c[s] == value })
}

// catchUp brings an edit up to the record as it is shown now, and returns what Apply may say to it. After a refusal the app still has the form.
// An edit of a record that has left the tablet, or come to it, is one that was made when the form was opened.
// A delete of one that has left may be "changed", as for any record that is not shown.
func (e *edit) catchUp(whole places, restored bool) (refusals []string) {
	f, now := e.form, e.seen
	if !e.meets(now) {
		refusals = append(refusals, "precondition_failed", accepted)
	}
	if !now.exists() && f.seen.exists() {
		refusals = append(refusals, notFound, accepted)
	}
	// "For a record outside the needs, a put merges", and behind the tablet's own delete it creates. No download has changed those.
	deleted := slices.ContainsFunc(e.bases, func(b base) bool { return b.laid != 0 && b.content.exists() })
	if e.unnamed && !now.exists() && (deleted || !whole.cover(e.region, f.seen)) {
		if e.op == client.OpPut {
			e.values[place] = cmp.Or(e.values[place], f.seen[place])
		}
		return refusals
	}
	if now.exists() != f.seen.exists() && !(now.exists() && e.unnamed) {
		e.seen, e.bases, e.backdated, e.arrived = f.seen, f.bases, true, now
		if e.op == client.OpPut && e.overwriting { // it goes by nothing that was read, so the app has to say where
			e.values[place] = cmp.Or(e.values[place], f.seen[place])
		}
		return refusals
	}
	// A restore may have brought older edits of the tablet's own back into view.
	f.shaken = f.shaken || restored && slices.ContainsFunc(e.bases, func(b base) bool { return b.laid&(one(f.calls)-1) != 0 })
	for s := range slots {
		if !e.calm && now.exists() && !f.knows(s, now[s]) {
			e.unseen |= one(int(s))
		}
	}
	return refusals
}

// fillIn gives a put the record's present values in the fields that its author has not changed. Where its own edits have changed
// those, or the library cannot tell, either value will do, and learnOpenValues finds out which it is.
func (e *edit) fillIn() {
	if e.op != client.OpPut || e.overwriting || e.backdated || !e.seen.exists() || e.form == nil && !e.unclear() {
		return
	}
	e.stale = new(e.values)
	for s, value := range e.stale {
		if !e.unclear() && value != e.form.seen[s] || value == e.seen[s] || slot(s) == place && value == "" {
			continue
		}
		e.values[s] = e.seen[s]
		if slot(s) == place {
			e.values[s] = ""
		}
		if e.unclear() || !e.unseen.has(s) || e.form.shaken || slot(s) == place {
			e.open |= one(s)
		}
	}
}

// judgeLeftOut requires the author's changes that a put has been queued without to be in a conflict, which it then resolves.
func (p *player) judgeLeftOut(e *edit) error {
	first := cmp.Or(e.failedPut, e)
	if e.stale == nil || !first.unclear() {
		return nil
	}
	problems, err := p.tablet.Problems()
	var kept values
	for _, found := range problems {
		if n, known := p.tablet.numbers[found.Call]; known && n == e.call.number && found.Code == "kept_server" && idOf(found.Edit.ID) == e.id {
			lost, failure := valuesOf(found.Lost, found.LostPlace)
			kept, err = lost, errors.Join(err, failure, p.tablet.Resolve(found.ID))
			p.note("call %d leaves out %v {%v}", n+1, e.ref, lost)
			p.count("puts left values out")
			p.tablet.warned |= one(int(e.id))
			break
		}
	}
	read := first.seen
	if e.form != nil {
		read = e.form.seen
	}
	for s, value := range e.stale {
		if err == nil && value != e.values[s] && value != read[s] && (kept[s] == "" || stored(kept[s]) != value) {
			return failf("change-dropped", "%v has been queued without %s=%s, and no problem holds that", e.call, slotNames[s], value)
		}
	}
	return err
}

// leavesAsRead reports whether an edit gives a field the value that its form showed.
func (e *edit) leavesAsRead(s slot) bool { return e.form != nil && e.form.seen[s] == e.values[s] }

// takesOver reports whether a form's put has a field's value only from the record. Its author has not asked for that, so it must not outlast the edit that made it.
func (e *edit) takesOver(s slot) bool {
	return e.form != nil && e.stale != nil && s != place && e.stale[s] != e.values[s] && e.stale[s] == e.form.seen[s]
}

// mayReplace reports whether an edit may replace a value with no conflict, as far as its form goes.
func (e *edit) mayReplace(s slot, value string) bool {
	return !e.unseen.has(int(s)) || e.form.shaken || e.form.knows(s, value)
}

// doubts reports whether an edit may meet a conflict in a field that has not changed since it was queued.
func (e *edit) doubts(s slot) bool { return e.doubted().has(int(s)) }

func (e *edit) doubted() set {
	if e.unclear() {
		return one(int(slots)) - 1
	}
	return e.unseen
}

// staysPut reports whether an edit is a put that may be meant as a create, or for a record that has left. It need not follow that.
func (e *edit) staysPut() bool {
	return e.op == client.OpPut && e.unclear() && (e.backdated || !e.seen.exists())
}

// hasFailedMove reports whether a sync has taken a record out of the target of the store's own move, where a form may have shown it.
func (p *player) hasFailedMove(i id) bool {
	return slices.ContainsFunc(p.tablet.problems, func(o problem) bool { return o.edit.id == i && o.edit.op == client.OpMove })
}

// noteDownloads notes the ids whose records a sync may have changed, other than by the store's own edits.
func (p *player) noteDownloads() {
	t := p.tablet
	t.changed |= p.officeEdited
	if p.copied || p.model.hasRestored() {
		t.changed = one(ids) - 1
	}
}

// sourceOf returns the record that an edit is made from: its form's, or what Get returns now.
func (p *player) sourceOf(e *edit) (record client.Record, err error) {
	if e.form == nil {
		return p.readBy("get", e.ref)
	}
	return record, json.Unmarshal(e.form.draft, &record)
}

func madeFrom(e client.Edit, source client.Record, unnamed bool) client.Edit {
	if unnamed {
		return e
	}
	return e.FromVersion(cmp.Or(source.Version, client.NoRecord))
}

// isEditedByOthers reports whether another user of the tablet has edited an id, which a put that names no record must not set back.
func (p *player) isEditedByOthers(i id) bool {
	for n := range p.model.touching(p.tablet.all(), i).each() {
		if p.model.calls[n].author != p.tablet.user {
			return true
		}
	}
	return false
}

// dismissReplaced ends the conflict that the tablet alone has with an edit that names no record, "after a problem was only dismissed".
// It must hold just the values that were shown. Any other is left, and fails the story.
func (p *player) dismissReplaced(e *edit) error {
	if !e.unclear() || !p.tablet.warned.has(int(e.id)) && !slices.ContainsFunc(p.tablet.problems, func(o problem) bool { return o.resolved && o.edit.id == e.id }) {
		return nil
	}
	problems, err := p.tablet.Problems()
	for _, found := range problems {
		if n, known := p.tablet.numbers[found.Call]; !known || n != e.call.number || found.Code != "overwrote" || idOf(found.Edit.ID) != e.id {
			continue
		}
		lost, failure := valuesOf(found.Lost, found.LostPlace)
		shown := true
		for s, value := range lost.each() {
			shown = shown && stored(value) == e.seen[s]
		}
		if shown {
			return errors.Join(err, failure, p.tablet.Resolve(found.ID))
		}
	}
	return err
}

// judgeStrangers reports whether the tablet has made problems of an Apply's edits, since "a form's edit never reaches another record".
// It resolves those, after which the edits are as if they had been refused.
func (p *player) judgeStrangers(edits []*edit) (rejected bool, err error) {
	t := p.tablet
	problems, err := t.Problems()
	problems = slices.DeleteFunc(problems, func(found client.Problem) bool {
		_, known := t.numbers[found.Call]
		return known || found.Code != "deleted" && found.Code != "aborted" || slices.ContainsFunc(t.problems, func(o problem) bool { return o.ID == found.ID })
	})
	if err != nil || len(problems) == 0 {
		return false, err
	}
	var ids []int64
	for _, found := range problems {
		ids = append(ids, found.ID)
	}
	inDoubt := func(e *edit) bool { return (e.form != nil || e.unnamed) && !e.overwriting && p.hasHadTwoRecords(e.id) }
	if len(problems) != len(edits) || !slices.ContainsFunc(edits, inDoubt) {
		return true, failf("false-stranger", "%v can have met no other record, and has the problems %+v", edits, problems)
	}
	p.note("may be for an earlier record")
	p.count("kept from a stranger")
	return true, t.ResolveAll(ids)
}

// hasHadTwoRecords reports whether an id may have had them in one region, counting one that the tablet has failed to create.
func (p *player) hasHadTwoRecords(i id) bool {
	for n := range p.model.touching(p.tablet.dropped(), i).each() {
		if slices.ContainsFunc(p.model.calls[n].edits, func(e *edit) bool { return e.id == i && e.mustBeNew }) {
			return true
		}
	}
	return slices.ContainsFunc(p.model.worlds, func(w world) bool {
		var holders [regions]identity
		for v := w.now[i]; v != nil; v = v.previous {
			for r, c := range v.cells {
				holders[r] = cmp.Or(holders[r], c.identity)
				if c.identity != 0 && c.identity != holders[r] {
					return true
				}
			}
		}
		return false
	})
}
