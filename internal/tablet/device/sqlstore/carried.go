package sqlstore

import (
	"maps"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// A put carries a failed add if it sets the sum that its author saw with the add in it. This file follows such sums along a record's edits.

// effect is what an edit, as it was made, does to the sums beneath it.
type effect struct {
	keeps    func(field string) bool // it is a put that leaves the field as its author saw it
	discards func(field string) bool
}

func (t *tx) effectOf(e *editRow) effect {
	named, carried, own := map[string]bool{}, map[string]bool{}, outline(nil)
	for _, f := range firstDraft(e.Edit.Edit).Fields {
		named[f.Name] = true
	}
	for _, sum := range e.Carries {
		carried[sum.Field] = true
	}
	if e.overwrites() {
		own = t.changes(e)
	}
	merges, replaces, accumulates := e.asked != nil, e.replaces(), e.accumulates()
	keeps := func(field string) bool {
		c := own[field]
		return carried[field] || merges && !named[field] || c.Before != nil && c.After != nil && *c.Before == *c.After
	}
	return effect{keeps, func(field string) bool { return (replaces || named[field] && !accumulates) && !keeps(field) }}
}

// failedSums has, by field, the failed adds and appends that are part of its value at some point of the queue.
type failedSums map[string][]failedSum

type failedSum struct {
	removal // the add, or a put that was to carry it
	mark    uint64
}

func (s failedSums) add(r removal) {
	for _, f := range r.Fields {
		if r.accumulates() && r.firstID() != 0 {
			s[f.Name] = append(s[f.Name], failedSum{r, wire.FieldMark(f, r.firstID())})
		}
	}
	for _, sum := range r.Carries {
		s[sum.Field] = append(s[sum.Field], failedSum{r, sum.Mark})
	}
}

func (s failedSums) pass(e effect) {
	maps.DeleteFunc(s, func(field string, _ []failedSum) bool { return e.discards(field) })
}

// carriedBy returns those that a follower keeps, and does not name yet.
func (s failedSums) carriedBy(f follower) (carried []*pb.Carried) {
	named := map[uint64]bool{}
	for _, sum := range f.before.Carries {
		named[sum.Mark] = true
	}
	for _, field := range slices.Sorted(maps.Keys(s)) {
		if !f.keeps(field) {
			continue
		}
		for _, sum := range s[field] {
			if !named[sum.mark] && sum.number < f.number && (sum.saved || f.saw(sum.removal)) {
				carried, named[sum.mark] = append(carried, &pb.Carried{Field: field, Mark: sum.mark}), true
			}
		}
	}
	return carried
}

// sumsSoFar is a record's sums after its edits up to a number. Those that are still queued may yet fail, and a restore may undo the saved ones.
type sumsSoFar struct {
	failedSums
	through int64
}

// noteSums is for an edit that is about to be removed. A put then names the adds whose sums it has, also those that it has never been
// drafted without. Its retry may set all of its fields.
func (v *verdicts) noteSums(r removal) {
	id := [2]string{r.Type, r.Id}
	if v.sums[id] == nil {
		v.sums[id] = &sumsSoFar{failedSums: v.sumsSavedElsewhere(r)}
	}
	sums, made := v.sums[id], r.made()
	if r.number > sums.through {
		for _, e := range v.historyWhere(r.name(), "number > ? AND number < ?", sums.through, r.number).rows {
			if e.Region == r.Region || e.origin == r.home() { // it may have followed the record ahead of this one
				v.takeSums(sums.failedSums, removal{editRow: e})
			}
		}
		v.takeSums(sums.failedSums, r)
		sums.through = r.number
	}
	if made.Op != pb.Edit_PUT {
		return
	}
	var carried []*pb.Carried
	if len(sums.failedSums) > 0 {
		carried = sums.carriedBy(follower{heir{editRow: r.editRow, seen: v.loadBase(r.base)}, r.Edit.Edit, v.effectOf(r.editRow)})
	}
	made.Carries = slices.Concat(r.Carries, carried)
}

func (t *tx) takeSums(sums failedSums, r removal) {
	if len(sums) > 0 {
		sums.pass(t.effectOf(r.editRow))
	}
	if r.accumulates() && !r.parked {
		sums.add(r)
	}
}

// sumsSavedElsewhere returns those that a record may have brought from other regions. A namesake's do no harm: a mark counts only
// against a retry that is made on this record.
func (t *tx) sumsSavedElsewhere(r removal) failedSums {
	all := failedSums{}
	for _, region := range t.editedIn(r.name())[1:] {
		sums := failedSums{}
		for _, e := range t.edits(ofRecord+" AND number < ? AND NOT "+isUnanswered, in(r.name(), region), r.number) {
			t.takeSums(sums, removal{editRow: e})
		}
		for field, parts := range sums {
			all[field] = append(all[field], parts...)
		}
	}
	return all
}

// carriedInCall has the marks of the sums that a new call's puts set. The leader looks only for those of earlier calls.
type carriedInCall map[uint64]bool

// take refuses the retry of an add that would count on top of its own sum.
func (c carriedInCall) take(e *editRow) error {
	for _, sum := range e.Carries {
		c[sum.Mark] = c[sum.Mark] || fieldOf(e.Edit.Edit, sum.Field) != nil
	}
	if e.Repeats != 0 && e.accumulates() && slices.ContainsFunc(e.Fields, func(f *pb.Field) bool { return c[wire.FieldMark(f, e.Repeats)] }) {
		return wire.Refuse(wire.CodeImpossible, "the call repeats an add or an append that its put has already: leave that out")
	}
	return nil
}

// carriedFrom returns the failed adds whose sums a put has taken over from the failed puts among these problems.
func (e Edit) carriedFrom(problems []Problem) (carried []*pb.Carried) {
	for _, p := range problems {
		for _, sum := range p.Edit.Carries {
			own, failed := fieldOf(e.Edit, sum.Field), fieldOf(p.Edit.Edit, sum.Field)
			if own != nil && failed != nil && record.SameValue(record.Field{Kind: own.Kind, Value: own.Value}, record.Field{Kind: failed.Kind, Value: failed.Value}) {
				carried = append(carried, sum)
			}
		}
	}
	return joinCarried(carried)
}

// joinCarried joins lists of sums, with each mark once.
func joinCarried(lists ...[]*pb.Carried) []*pb.Carried {
	named := map[uint64]bool{}
	return slices.DeleteFunc(slices.Concat(lists...), func(sum *pb.Carried) bool {
		again := named[sum.Mark]
		named[sum.Mark] = true
		return again
	})
}

// giveBackSums is for an add that is parked after a later one has failed. The puts that have taken over that one's sum leave it alone again.
func giveBackSums(parked removal, heirs []*heir) {
	for _, part := range parked.Fields {
		ofField := func(sum *pb.Carried) bool { return sum.Field == part.Name }
		for _, e := range heirs {
			if e.number < parked.number || !e.setsAnew(part.Name) {
				continue
			}
			if e.unsent() && e.asked != nil && slices.ContainsFunc(e.Carries, ofField) {
				e.Fields = slices.DeleteFunc(e.Fields, func(f *pb.Field) bool { return f.Name == part.Name })
				e.Carries, e.own, e.changed = slices.DeleteFunc(e.Carries, ofField), min(e.own, len(e.Fields)), true
			}
			break
		}
	}
}
