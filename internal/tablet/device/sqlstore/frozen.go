package sqlstore

import (
	"cmp"
	"maps"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/versions"
	"github.com/grouplog/grouplog/proto/pb"
)

// A base holds values that others have written, so an edit loses it as it settles, and is frozen: it has only its draft. So are the edits
// of a repaired store, and those behind a parked one. If an earlier edit fails, one rule takes the place of a new draft: where a later edit
// expects the value that the failed one was to set, it now expects what that one found, and a put takes over the fields that it had left to it.
// Any other claim stays, and may meet a conflict that it need not. That loses no value.

// removal is an edit that has left the queue without being saved.
type removal struct {
	*editRow
	parked bool // another copy of the store may have saved it, so the later ones go on expecting its values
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
	behind := v.historyWhere(name, "number > ?", first.number).trail(first.number, name.Region, cmp.Or(v.told[name], first.goesTo), first.origin)
	var heirs []*heir
	var seen *base
	for _, e := range behind.edits {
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
	for _, e := range heirs {
		if e.Op == pb.Edit_MOVE && e.seen == nil && e.heldIn == 0 && !e.saved && slices.ContainsFunc(removed, func(r removal) bool { return !r.parked && r.number < e.number }) {
			v.forgetMoving(e.editRow)
		}
		if e.changed {
			v.reportKept(e)
			v.rewrite(e.editRow)
			v.dirty[e.name()] = true
		}
	}
	v.history(name).redraft() // only now, since a frozen edit expects what the drafts before it were
	if at := slices.IndexFunc(removed, func(r removal) bool { return !r.parked }); at >= 0 {
		v.abortFrozenPuts(name, removed[at].number)
	}
}

// abortFrozenPuts fails the unsent puts behind a failed edit that are frozen by a move or a parked call. The rule can miss what those have
// left to that edit, and they would then neither give their record its fields nor be a problem.
func (v *verdicts) abortFrozenPuts(name device.RecordName, failed int64) {
	blurred := v.number("SELECT 1 FROM problems WHERE "+ofRecord+" AND parked", name) == 1
	for _, e := range v.historyWhere(name, isUnanswered+" AND (op = ? OR base IS NULL AND number > ?)", int(pb.Edit_MOVE), failed).rows {
		blurred = blurred || e.Op == pb.Edit_MOVE
		if blurred && e.asked != nil && e.unsent() && e.heldIn == 0 {
			if rows := v.callRows(e.call); len(rows) > 0 { // the office gets it, as it would if the move failed
				v.rejectDependent(rows, e.name(), v.handIn(rows, ""))
			}
		}
	}
}

// ofNamesakes is true of the problems with a type and id, in any region. It steps from region to region in their index.
const ofNamesakes = `region IN (WITH RECURSIVE regions(name) AS (SELECT '' UNION ALL
	SELECT (SELECT min(region) FROM problems WHERE region > name) FROM regions WHERE name IS NOT NULL) SELECT name FROM regions) AND type = ? AND id = ?`

// undo takes one edit out of what the later ones expect.
func (v *verdicts) undo(r removal, heirs []*heir) {
	undone, placed, deleted := v.changes(r.editRow), r.Place != nil && r.SeenPlace != nil && !r.parked, r.Op == pb.Edit_DELETE && !r.parked
	if deleted && v.foundNothing(r) {
		return
	}
	if r.accumulates() { // no put may take over a sum that a parked add has grown too, in whichever region that is listed
		for _, p := range v.problemsWhere(ofNamesakes+" AND (parked OR instr(outcome, ?))", r.Type, r.Id, []byte(record.CodeRepeated)) {
			maps.DeleteFunc(undone, func(name string, _ change) bool { return p.Edit.accumulates() && fieldOf(p.Edit.Edit, name) != nil })
		}
	}
	for _, e := range heirs {
		if e.number < r.number {
			continue
		}
		inherits := e.saw(r) && (!e.exact || e.sawFrozen(r))
		if r.Op == pb.Edit_DELETE { // in any other region its author would have seen no record anyway, and one who saw a record has not seen this delete
			inherits = inherits && e.createsByMerging() && slices.Contains(r.names(), in(e.name(), e.home()))
		}
		if inherits && deleted && !v.replaceUndeleted(e, r) {
			return
		}
		if inherits && placed && e.SeenPlace != nil && *e.SeenPlace == *r.Place {
			e.SeenPlace, e.changed = r.SeenPlace, true
		}
		if inherits {
			e.takeOver(r, undone)
		}
		maps.DeleteFunc(undone, func(name string, _ change) bool { return e.asked != nil || e.setsAnew(name) })
		placed, deleted = placed && e.Place == nil, deleted && e.Op != pb.Edit_PUT && e.asked == nil
		if len(undone) == 0 && !placed && !deleted {
			return
		}
	}
}

// foundNothing reports whether a removed edit has failed because its record was gone.
func (t *tx) foundNothing(r removal) bool {
	return slices.ContainsFunc(t.problemsWhere(ofRecord+" AND call = ?", r.name(), r.call), func(p Problem) bool {
		return p.Outcome.Conflict.GetCode() == record.ConflictDeleted
	})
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

// takeOver applies the rule to an edit's fields. undone is what a removed edit has found in each, and left there.
func (e *heir) takeOver(r removal, undone outline) {
	named := map[string]int{}
	for i, f := range e.Fields {
		named[f.Name] = i
	}
	for _, name := range slices.Sorted(maps.Keys(undone)) {
		was, asked := undone[name], e.askedFor(name)
		at, sets := named[name]
		switch {
		case r.parked && (!e.open || e.asked == nil || sets && at < e.own):
			continue
		case !sets && asked != nil && was.mayHaveLeft(asked):
			asked.Seen = cmp.Or(was.Before, new(fingerprintOf(asked)))
			e.Fields = append(e.Fields, asked)
		case !sets || was.Before == nil:
			continue
		case e.accumulates():
			e.Fields[at].Existed = e.Fields[at].Existed && *was.Before != absent
		case was.After != nil && *was.After == e.Fields[at].GetSeen(), was.After == nil && at >= e.own:
			e.Fields[at].Seen = was.Before
		default:
			continue
		}
		e.changed = true
	}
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
	if versions.Leaves(e.asked, name) {
		return nil
	}
	if f := fieldOf(e.asked, name); f != nil {
		return &pb.Field{Name: name, Kind: f.Kind, Value: f.Value}
	}
	if e.asked != nil && e.asked.Op == pb.Edit_PUT {
		return &pb.Field{Name: name, Kind: pb.Field_ABSENT}
	}
	return nil
}
