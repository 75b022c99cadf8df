package sqlstore

import (
	"cmp"
	"maps"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// A base holds values that others have written, so an edit loses it as it settles, and is frozen: it has only its draft and its outline.
// The edits of a repaired store are frozen too. If an earlier edit fails even so, as one can after a restore, one rule takes the place of
// a new draft: where a later edit expects what the failed one was to leave, it now expects what that one found.
// Where fingerprints cannot tell, the edit keeps its claim and meets a conflict, which loses no value.

// removal is an edit that has left the queue without being saved.
type removal struct {
	*editRow
	parked bool // another copy of the store may have saved it, so the later ones go on expecting its values

	parkedSums map[string]bool // its fields that a parked add or append has grown too, and that no put may take over
}

// heir is an edit that follows a removed one.
type heir struct {
	*editRow
	seen    *base
	exact   bool // it is about to be drafted again, as are all those behind it
	open    bool // it is undecided, so that what it sends can still change
	own     int  // the fields after so many are taken over
	changed bool
}

// sawFrozen reports whether a removed edit may be part of the record in the heir's base, which lists only the others that its authors saw.
func (e *heir) sawFrozen(r removal) bool {
	return r.base == 0 && r.number < e.number && !e.seen.includes(r.editRow)
}

// passOn applies that rule to the edits which follow the removed ones of a record, as far as their drafts cannot be worked out again.
func (v *verdicts) passOn(name device.RecordName, removed []removal) {
	slices.SortFunc(removed, func(a, b removal) int { return cmp.Compare(a.number, b.number) })
	first := removed[0]
	v.leaveToProblems(first.editRow)
	if at := slices.IndexFunc(removed, func(r removal) bool { return r.parked }); at >= 0 { // the later bases would miss it
		for _, e := range v.historyWhere(name, "base IS NOT NULL AND number > ?", removed[at].number).rows {
			v.freeze(e)
		}
	}
	var heirs []*heir
	var seen *base
	for _, e := range v.editsBehind(name, first.editRow) {
		if seen == nil || seen.number != e.base {
			seen = v.loadBase(e.base)
		}
		heirs = append(heirs, &heir{editRow: e, seen: seen, open: v.undecided(e), own: len(e.Fields)})
	}
	defer v.noteForerunners(removed, v.asMade(removed, heirs))
	exact := true
	for _, e := range slices.Backward(heirs) {
		// A base that has a removed edit in its record would bring that edit's values back.
		if e.seen == nil || slices.ContainsFunc(removed, e.sawFrozen) {
			v.freeze(e.editRow)
			exact = false
		}
		e.exact = exact && e.unsent()
	}
	for _, r := range slices.Backward(removed) {
		if r.parked && r.accumulates() { // the other copy may yet send an add, on top of a put that had repeated it
			giveBackSums(r, heirs)
		} else {
			v.undo(r, heirs)
		}
	}
	sealed := map[record.Sequence]bool{}
	for _, e := range heirs {
		if e.Op == pb.Edit_MOVE && e.seen == nil && e.heldIn == 0 && !e.saved && slices.ContainsFunc(removed, func(r removal) bool { return !r.parked && r.number < e.number }) {
			v.forgetMoving(e.editRow)
		}
		if e.changed {
			v.reportKept(e)
			v.rewrite(e.editRow)
			v.dirty[e.name()], sealed[e.upload] = true, e.open && e.upload != 0
		}
	}
	for upload, open := range sealed {
		if open { // its later calls must not count on what an edit has taken over
			v.keepShared(upload)
			v.vacateEarly(upload)
		}
	}
	v.history(name).redraft(first.upload) // only now, since a frozen edit expects what the drafts before it were
}

// hasLostTrack reports whether an edit's record has left the copy since that held the edit.
// Nobody tells the store where the record of a saved edit goes, so any with its id may be the same.
func (t *tx) hasLostTrack(e *editRow) bool {
	if e.heldIn == 0 || e.Op == pb.Edit_DELETE || !t.overlayState.needed(e.table(), e.key) || len(t.copies(e.name())) > 0 {
		return false
	}
	if t.number("SELECT min(in_copy) FROM sendings WHERE number = ? AND position", e.number) == 1 { // only the restore has taken it
		return false
	}
	ownMoves := t.historyIn(e.name(), t.editedIn(e.name()), "op = ?", int(pb.Edit_MOVE))
	return len(t.copies(in(e.name(), ownMoves.trail(e.number, e.Region, "").at))) == 0
}

// editsBehind returns the later edits of a record. If the store has lost track of that, only the fingerprints keep a stranger's apart.
func (v *verdicts) editsBehind(name device.RecordName, e *editRow) []*editRow {
	regions, left := v.regionsOf(name), v.sentTo(e)
	if v.hasLostTrack(e) {
		regions = v.editedIn(name)
		left = regions
	}
	return v.historyIn(name, regions, "number > ?", e.number).trail(e.number, name.Region, cmp.Or(v.told[name], e.goesTo), left...).edits
}

// undo takes one edit out of what the later ones expect.
func (v *verdicts) undo(r removal, heirs []*heir) {
	undone, placed, deleted := v.changes(r.editRow), r.Place != nil && r.SeenPlace != nil && !r.parked, r.Op == pb.Edit_DELETE && !r.parked
	if deleted && v.foundNothing(r) {
		return
	}
	if r.accumulates() && slices.ContainsFunc(heirs, func(e *heir) bool { return e.asked != nil && !e.exact }) {
		r.parkedSums = v.parkedSums(r.name())
	}
	maps.DeleteFunc(undone, func(_ string, c change) bool { return c.Before != nil && c.After != nil && *c.Before == *c.After })
	for _, e := range heirs {
		if e.number < r.number {
			continue
		}
		inherits := e.seen == nil || e.seen.includes(r.editRow) && !e.exact || e.sawFrozen(r)
		if r.Op == pb.Edit_DELETE && (e.Op == pb.Edit_DELETE || e.createsByMerging()) { // in any other region, its author would have seen no record anyway
			inherits = inherits && slices.Contains(v.shownIn(r.editRow), cmp.Or(e.origin, e.Region)) &&
				(e.seen != nil && e.seen.includes(r.editRow) || !v.savedOnlyBeyond(r.editRow, cmp.Or(e.origin, e.Region)))
		}
		if r.Op == pb.Edit_DELETE && e.asked != nil && e.home() != r.home() { // its author saw a record, and so not this delete
			inherits = false
		}
		if inherits && deleted && e.createsByMerging() && !v.replaceUndeleted(e, r) {
			return
		}
		if inherits && placed && e.SeenPlace != nil && *e.SeenPlace == *r.Place {
			e.SeenPlace, e.changed = r.SeenPlace, true
		}
		whole := e.Op == pb.Edit_PUT && !e.createsByMerging() || e.Op == pb.Edit_DELETE || e.asked != nil
		if inherits && (whole || slices.ContainsFunc(e.Fields, func(f *pb.Field) bool { return undone[f.Name] != change{} })) {
			e.takeOver(r, undone, v.changes(e.editRow))
		}
		if whole {
			undone, deleted = nil, deleted && e.Op == pb.Edit_DELETE && r.outline == nil
		}
		for _, f := range e.Fields {
			if !e.accumulates() {
				delete(undone, f.Name)
			}
		}
		placed = placed && e.Place == nil
		if len(undone) == 0 && !placed && !deleted {
			return
		}
	}
}

func (t *tx) parkedSums(name device.RecordName) map[string]bool {
	fields := map[string]bool{}
	for _, p := range t.problemsWhere(ofRecord+" AND (parked OR instr(outcome, ?))", name, []byte(record.CodeRepeated)) {
		for _, f := range p.Edit.Fields {
			fields[f.Name] = fields[f.Name] || p.Edit.accumulates() && (p.Parked || p.Outcome.Rejection.GetCode() == record.CodeRepeated)
		}
	}
	return fields
}

// foundNothing reports whether a removed edit has failed because its record was gone.
func (t *tx) foundNothing(r removal) bool {
	return slices.ContainsFunc(t.problemsWhere(ofRecord+" AND call = ?", r.name(), r.call), func(p Problem) bool {
		return p.Outcome.Conflict.GetCode() == record.ConflictDeleted
	})
}

// savedOnlyBeyond reports whether an edit had followed its record out of a region before a restore. Reads there may have shown neither.
func (t *tx) savedOnlyBeyond(e *editRow, region string) bool {
	return t.number("SELECT min(region != ?) FROM sendings WHERE number = ? AND position", region, e.number) == 1
}

// shownIn returns the regions in which reads may have shown an edit. One that the copy holds has gone further only since a restore.
func (t *tx) shownIn(e *editRow) []string {
	if e.heldIn != 0 {
		return append(t.sentTo(e), cmp.Or(e.origin, e.Region))
	}
	return []string{e.Region, e.goesTo, e.origin}
}

// replaceUndeleted makes a patch of a create whose record a removed edit was to delete, as a new draft would. It reports whether it could.
func (v *verdicts) replaceUndeleted(e *heir, r removal) bool {
	switch {
	case !e.open: // release 0.3.0 sealed the two together, so it has merged with the record
		changes := v.inCopy(e.name()).record().Body.Changes(record.MakeBody(e.Fields))
		e.Fields, e.changed = append(e.Fields, slices.DeleteFunc(changes, func(f *pb.Field) bool { return f.Kind != pb.Field_ABSENT })...), true
		return false
	case r.outline == nil:
		v.rejectDependent(v.callRows(e.call), r.name(), false)
		return false
	case r.SeenPlace != nil: // otherwise it was to delete no record
		e.asked, e.changed = e.Edit.Edit, true
		e.Edit.Edit = &pb.Edit{Op: pb.Edit_PATCH, Type: e.Type, Id: e.Id, Place: e.Place, SeenPlace: r.SeenPlace, Followed: e.Followed}
		for _, f := range e.asked.Fields {
			e.Fields = append(e.Fields, &pb.Field{Name: f.Name, Kind: f.Kind, Value: f.Value, Seen: new(absent)})
		}
	}
	return true
}

// takeOver applies the rule to an edit's fields, given its outline. undone is what a removed edit has left of each, and what that found.
// An add or an append hands both on with its own part added.
func (e *heir) takeOver(r removal, undone, own outline) {
	named := map[string]*pb.Field{}
	for _, f := range e.Fields {
		named[f.Name] = f
	}
	for _, name := range slices.Sorted(maps.Keys(undone)) {
		was, f := undone[name], named[name]
		c, found := own[name]
		if !found && e.replaces() && e.outline != nil {
			c.Before = new(absent)
		}
		// A sum or a list may have others' parts too. If its value is known, the removed edit's can be taken out.
		if total := e.sawValue(name, f); r.accumulates() && total != nil && (was.Before == nil || was.After == nil || *was.After != fingerprintOf(total)) && was.mayHaveLeft(total) {
			was = changeFrom(r.without(total)).to(new(fingerprintOf(total)), true)
		}
		expected := c.Before != nil && was.After != nil && (*c.Before == *was.After || c.List != 0 && c.List == *was.After) && was.Before != nil
		switch asked := e.askedFor(name); {
		case r.parked && (!e.open || e.asked == nil || slices.Contains(e.Fields[:e.own], f)):
			continue
		case f == nil && asked != nil && was.mayHaveLeft(asked) && !r.parkedSums[name]:
			asked.Seen = cmp.Or(was.Before, new(fingerprintOf(asked)))
			e.Fields, own[name] = append(e.Fields, asked), was
		case f != nil && e.accumulates():
			undone[name] = change{}.to(c.After, true)
			if known := c.Before != nil && was.After != nil; !expected && (known || !was.creates() || !f.Existed) {
				continue
			}
			f.Existed = f.Existed && !was.creates()
			if expected {
				f.Seen, undone[name] = was.Before, e.grow(f, was).to(c.After, true)
				own[name] = was.to(cmp.Or(undone[name].Before, c.After), true) // what the later ones will expect of it
			}
		case expected && e.replaces():
			own[name] = was
		case expected && f != nil:
			f.Seen, own[name] = was.Before, was
		default:
			continue
		}
		e.changed = true
	}
	if e.changed && (e.outline != nil || !e.replaces()) {
		e.outline = own.encode()
		if e.Op == pb.Edit_DELETE && e.SeenHash != nil {
			e.SeenPlace = cmp.Or(e.SeenPlace, r.SeenPlace)
			e.SeenHash = new(own.hash(record.MakeKey(e.GetSeenPlace(), e.Id)))
		}
	}
}

// sawValue returns what the author saw in a field that the edit sets with f, or leaves alone, or nil if that is not known.
func (e *heir) sawValue(name string, f *pb.Field) *pb.Field {
	if f == nil {
		return e.askedFor(name)
	}
	if e.seen != nil && !e.accumulates() && e.seen.Body.Get(name).ListSum() != 0 && e.seen.Body.Get(name).Fingerprint() == f.GetSeen() {
		return e.seen.Body.Get(name).Proto()
	}
	return nil
}

// mayHaveLeft reports whether an edit can have given a field this value. A put that asks for another, and does not set it, never saw the edit.
// A sum may also hold others' adds.
func (c change) mayHaveLeft(value *pb.Field) bool {
	if c.summed {
		return value.Kind != pb.Field_ABSENT && (c.Before == nil || *c.Before != fingerprintOf(value))
	}
	return c.After != nil && *c.After == fingerprintOf(value)
}

// reportKept makes a problem of the fields that a put would take over, if it were not saved already.
// Release 0.3.0 sealed a put without waiting for the receipts of the edits that it left them to.
func (v *verdicts) reportKept(e *heir) {
	if e.open {
		return
	}
	lost := slices.DeleteFunc(e.Fields[e.own:], func(f *pb.Field) bool {
		seen := f.Seen
		f.Seen = nil
		return seen != nil && *seen == fingerprintOf(f) && *seen == v.inCopy(e.name()).fields().Get(f.Name).Fingerprint() // it had that value all along
	})
	e.Fields = e.Fields[:e.own]
	if len(lost) > 0 {
		v.addProblem(e.editRow, &pb.Outcome{Conflict: &pb.Conflict{Code: record.ConflictKeptServer, Lost: lost}}, false)
	}
}

func (t *tx) undecided(e *editRow) bool {
	return !e.saved || t.number("SELECT 1 FROM edits WHERE number = ? AND "+isUndecided, e.number) == 1
}

func (e *editRow) createsByMerging() bool {
	return e.Op == pb.Edit_PUT && e.SeenHash != nil && !record.HasPrecondition(e.Edit.Edit)
}

// askedFor returns the value that a put which is sent as a patch gives a field, or nil if that is not known.
func (e *editRow) askedFor(name string) *pb.Field {
	if f := fieldOf(e.asked, name); f != nil {
		return &pb.Field{Name: name, Kind: f.Kind, Value: f.Value}
	}
	if e.asked != nil && e.asked.Op == pb.Edit_PUT {
		return &pb.Field{Name: name, Kind: pb.Field_ABSENT}
	}
	return nil
}

// leftToEarlier returns what a settled put keeps beside its patch: the fields that the store's own retained edits had set for it.
func (t *tx) leftToEarlier(put *editRow) *pb.Edit {
	const before = "SELECT max(number) AS number FROM edits INDEXED BY edits_by_id WHERE region = ?1 AND type = ?2 AND id = ?3 AND number < ?4 AND settled = "
	const previous = "number = (SELECT max(number) FROM (" + before + "0 UNION ALL " + before + "1))"
	names, kept := outline{}, &pb.Edit{Op: pb.Edit_PATCH}
	for _, region := range t.editedIn(put.name()) {
		for e := put; e == put || e.asked == nil || e.asked.Op == pb.Edit_PUT; { // a settled put has kept what lies before it
			earlier := t.edits(previous, in(put.name(), region), e.number)
			if len(earlier) == 0 || earlier[0].Op == pb.Edit_PUT && earlier[0].decides {
				break
			}
			e = earlier[0]
			maps.Copy(names, t.changes(e))
			for _, f := range e.asked.GetFields() {
				if e.asked.Op != pb.Edit_PUT {
					names[f.Name] = change{}
				}
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(names)) {
		if asked := put.askedFor(name); asked != nil && fieldOf(put.Edit.Edit, name) == nil {
			kept.Fields = append(kept.Fields, asked)
		}
	}
	return kept
}
