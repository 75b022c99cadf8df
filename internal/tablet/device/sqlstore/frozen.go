package sqlstore

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// A base holds values that others have written, so an edit loses it as it settles, and is frozen: its draft is all there is. The edits of a
// repaired store are frozen too. If an earlier edit fails even so, as one can after a restore, a frozen
// edit takes over what that one was to do and claimed to have seen. That loses no value, but may leave a conflict that a base would avoid.

// removal is an edit that has left the queue without being saved.
type removal struct {
	*editRow
	parked bool // another copy of the store may have saved it, so the later ones go on expecting its values
}

// passOn does that for the edits which follow the removed ones of a record, as far as their drafts cannot be worked out again.
func (v *verdicts) passOn(name device.RecordName, removed []removal) {
	slices.SortFunc(removed, func(a, b removal) int { return cmp.Compare(a.number, b.number) })
	first := removed[0]
	if parked := slices.DeleteFunc(slices.Clone(removed), func(r removal) bool { return !r.parked }); len(parked) > 0 {
		v.history(name).assume(parked)
	}
	v.history(name).redraft(first.upload)
	var b *base
	summed := map[string]bool{}      // the fields that later edits have added or appended to
	undone := map[string][]removal{} // by field, the removed edits that no later one has replaced. The empty name stands for the place
	for _, e := range v.historyWhere(name, "number > ?", first.number).trail(first.number, name.Region, first.goesTo).edits {
		if e.base != 0 && (b == nil || b.number != e.base) {
			b = v.loadBase(e.base)
		}
		// A base lists the edits that its authors saw, but for those that were frozen, or have been since.
		redrafted := func(r removal) bool {
			return !r.parked && e.base != 0 && b != nil && (b.includes(r.editRow) && e.unsent() || !b.includes(r.editRow) && r.base != 0)
		}
		merges := false // into a record that a removed edit was to delete, and so keeps its other fields
		for ; len(removed) > 0 && removed[0].number < e.number; removed = removed[1:] {
			r := removed[0]
			if r.overwrites() { // it was to remove the fields that it does not name
				r.Fields = slices.Concat(r.Fields, v.removalsBy(r.editRow, name))
			}
			for _, field := range r.sets() {
				undone[field] = append(undone[field], r)
			}
			merges = merges || r.Op == pb.Edit_DELETE && !r.parked && !redrafted(r) && e.createsByMerging()
		}
		switch {
		case merges && v.undecided(e):
			v.rejectDependent(v.callRows(e.call), name, false)
			return
		case merges:
			v.reportKept(e, v.removalsBy(e, name))
		case len(undone) == 0:
		case !v.undecided(e):
			v.reportKept(e, v.leftOut(e, undone, summed, redrafted))
		case e.takeOver(undone, summed, redrafted):
			v.freeze(e)
			v.rewrite(e)
			v.dirty[e.name()] = true
		}
		if op := e.Op; op == pb.Edit_PUT || op == pb.Edit_DELETE || e.asked != nil {
			maps.DeleteFunc(undone, func(field string, _ []removal) bool { return field != "" })
		}
		for _, field := range e.sets() {
			if field == "" || !e.accumulates() {
				delete(undone, field)
			}
			summed[field] = len(undone[field]) > 0
		}
	}
}

// removalsBy returns a removal for each field that the copy has and a put does not name.
func (t *tx) removalsBy(put *editRow, name device.RecordName) []*pb.Field {
	changes := fieldsOf(t.inCopy(name).record().Body.Diff(record.MakeBody(put.Fields)))
	return slices.DeleteFunc(changes, func(f *pb.Field) bool { return f.Kind != pb.Field_ABSENT })
}

// leftOut returns the fields that an edit would take over, if it were not saved already.
func (t *tx) leftOut(e *editRow, undone map[string][]removal, summed map[string]bool, redrafted func(removal) bool) []*pb.Field {
	whole := *e
	whole.Edit.Edit = proto.CloneOf(e.Edit.Edit)
	whole.takeOver(undone, summed, func(r removal) bool { return r.parked || redrafted(r) }) // a parked edit may have been saved
	return slices.DeleteFunc(whole.Fields[len(e.Fields):], func(f *pb.Field) bool {
		seen := f.GetSeen()
		f.Seen = nil
		return seen == fingerprintOf(f) && seen == t.inCopy(e.name()).fields().Get(f.Name).Fingerprint() // it had that value all along
	})
}

// reportKept makes a problem of the fields that a saved put has not changed, since it had left them to edits that then failed.
// Release 0.3.0 sealed a put without waiting for their receipts.
func (v *verdicts) reportKept(put *editRow, lost []*pb.Field) {
	if len(lost) > 0 {
		v.addProblem(put, &pb.Outcome{Conflict: &pb.Conflict{Code: record.ConflictKeptServer, Lost: lost}}, false)
	}
}

// assume makes parked edits part of the bases that they lay on, with the saved ones before them.
func (h *history) assume(parked []removal) {
	rows, last, rebased := slices.Clone(h.rows), parked[len(parked)-1].number, map[int64]int64{}
	for _, r := range parked {
		rows = append(rows, r.editRow)
	}
	slices.SortFunc(rows, func(a, b *editRow) int { return cmp.Compare(a.number, b.number) })
	later := slices.DeleteFunc(slices.Clone(h.rows), func(e *editRow) bool { return e.number < last || e.base == 0 })
	for _, e := range later {
		if _, done := rebased[e.base]; done {
			continue
		}
		b := cmp.Or(h.loadBase(e.base), new(base))
		seen, sure := editing{whole: b.Record}, b.number != 0
		for _, earlier := range rows {
			if earlier.number <= last && b.includes(earlier) {
				seen.lay(earlier.Edit.Edit)
				sure = sure && (earlier.saved || !slices.Contains(h.rows, earlier))
			}
		}
		rebased[e.base] = 0
		if sure {
			rebased[e.base] = h.saveBase(&base{Record: seen.record(), beneath: slices.DeleteFunc(b.beneath, func(n int64) bool { return n <= last })})
		}
	}
	for _, e := range later {
		h.setBase(e, rebased[e.base])
	}
}

func (t *tx) undecided(e *editRow) bool {
	return !e.saved || t.number("SELECT 1 FROM edits WHERE number = ? AND "+isUndecided, e.number) == 1
}

func (e *editRow) createsByMerging() bool {
	return e.Op == pb.Edit_PUT && e.SeenHash != nil && !record.HasPrecondition(e.Edit.Edit)
}

// sets returns the names of the fields that an edit changes, and an empty one if it has a place.
func (e *editRow) sets() (names []string) {
	for _, f := range e.Fields {
		names = append(names, f.Name)
	}
	if e.Place != nil {
		names = append(names, "")
	}
	return names
}

// takeOver reports whether it has changed the edit.
func (e *editRow) takeOver(undone map[string][]removal, summed map[string]bool, redrafted func(removal) bool) (changed bool) {
	for _, name := range slices.Sorted(maps.Keys(undone)) {
		first, last := undone[name][0], undone[name][len(undone[name])-1]
		was, f := fieldOf(first.Edit.Edit, name), fieldOf(e.Edit.Edit, name)
		switch asked := e.askedFor(name); {
		case !slices.ContainsFunc(undone[name], func(r removal) bool { return !redrafted(r) }):
			continue
		case name == "" && !last.parked && e.SeenPlace != nil && *e.SeenPlace == *last.Place && first.SeenPlace != nil:
			e.SeenPlace = first.SeenPlace
		case name == "", last.parked && (f != nil || last.accumulates()): // the other copy may yet send an add, on top of a put that had repeated it
			continue
		case f == nil && asked != nil && (summed[name] || last.mayHaveLeft(asked)):
			asked.Seen = cmp.Or(was.Seen, new(fingerprintOf(asked)))
			e.Fields = append(e.Fields, asked)
		case f != nil && e.Op == pb.Edit_PATCH && was.Seen != nil && !last.accumulates() && f.GetSeen() == fingerprintOf(fieldOf(last.Edit.Edit, name)):
			f.Seen = was.Seen
		case f.GetExisted() && first.Op != pb.Edit_PUT && record.SawNoField(first.Edit.Edit, was):
			f.Existed = false
		default:
			continue
		}
		changed = true
	}
	return changed
}

// mayHaveLeft reports whether an edit can have given a field this value. A put that asks for another, and does not set it, never saw the edit.
func (e *editRow) mayHaveLeft(value *pb.Field) bool {
	f := fieldOf(e.Edit.Edit, value.Name)
	if e.accumulates() {
		return value.Kind != pb.Field_ABSENT && f.GetSeen() != fingerprintOf(value)
	}
	return fingerprintOf(f) == fingerprintOf(value)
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
	const previous = `number = (SELECT max(number) FROM (
		SELECT max(number) AS number FROM edits INDEXED BY edits_by_id WHERE region = ?1 AND type = ?2 AND id = ?3 AND settled = 1 AND number < ?4
		UNION ALL SELECT max(number) FROM edits INDEXED BY edits_going WHERE goes_to = ?1 AND type = ?2 AND id = ?3 AND number < ?4))`
	kept := &pb.Edit{Op: pb.Edit_PATCH}
	for e := put; e == put || e.asked == nil && e.Op != pb.Edit_PUT; { // an earlier put has kept what lies before it
		earlier := t.edits(previous, e.name(), e.number)
		if len(earlier) == 0 || earlier[0].Op == pb.Edit_DELETE || earlier[0].Op == pb.Edit_PUT && earlier[0].decides {
			break
		}
		e = earlier[0]
		for _, f := range slices.Concat(e.Fields, e.asked.GetFields()) {
			if asked := put.askedFor(f.Name); asked != nil && fieldOf(put.Edit.Edit, f.Name) == nil && fieldOf(kept, f.Name) == nil {
				kept.Fields = append(kept.Fields, asked)
			}
		}
	}
	return kept
}
