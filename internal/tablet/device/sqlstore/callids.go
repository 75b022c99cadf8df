package sqlstore

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// An edit gets an id as it is made, its nonce, and a call goes by that of its first edit. The server lists a call once by it.
// A problem's edit holds it as what a retry repeats, by which the server counts an add once; see decide/repeats.go.

// idBase plus an edit's number is its id. It is the same throughout an opening, so that the ids of an upload compress.
func (t *tx) idBase() uint64 {
	return wire.CallID(cmp.Or(t.session, rand.Uint64()), 0, 0, 0) // a repair comes before the session begins
}

// toRepeat returns an edit as its problem keeps it. Once its user is told that an earlier one has applied, only an add or an append
// still stands for that.
func (e *editRow) toRepeat(outcome *pb.Outcome) *pb.Edit {
	kept := proto.CloneOf(e.made().Edit)
	if kept.Repeats == 0 || !e.accumulates() && (!device.Failed(outcome) || outcome.Rejection.GetCode() == record.CodeRepeated) {
		kept.Repeats = e.nonce
	}
	return kept
}

// rejectRepeated is for a call that repeats edits which have applied since. Such an add leaves as a parked one does, so that no later put repeats it.
func (v *verdicts) rejectRepeated(rows []*editRow, outcome func(*editRow) *pb.Outcome) {
	for _, e := range rows {
		v.noteLeft(e, true)
		v.remove(e, e.accumulates() && !e.decides && outcome(e).Rejection.GetCode() == record.CodeRepeated)
		v.addProblem(e, outcome(e), false)
	}
}

// asRepeats tells each edit which of these problems' edits it makes again, if any. It leaves out the adds that are known to have applied.
// Of equal ones it takes the last, which the office would have applied last.
func (t *tx) asRepeats(edits []Edit, resolved []int64, sources Sources) []Edit {
	if len(resolved) == 0 || len(edits) == 0 {
		return edits
	}
	byRecord, requested := map[[2]string][]Problem{}, t.requestedTypes()
	for _, p := range slices.Backward(t.nameProblems(t.problemsWhere("number IN (SELECT value FROM json_each(?))", asJSON{resolved}))) {
		counted := p.Edit.accumulates() && p.Outcome.Rejection.GetCode() == record.CodeRepeated
		if id := [2]string{p.Edit.Type, p.Edit.Id}; counted || !slices.Contains(requested, p.Edit.Type) { // see requestretries.go for those
			byRecord[id] = append(byRecord[id], p)
		}
	}
	var named []Edit
	for _, e := range slices.Backward(edits) {
		id := [2]string{e.Type, e.Id}
		problems, source := byRecord[id], sources[e.Edit]
		at := slices.IndexFunc(problems, func(p Problem) bool { return p.Edit.sameEffect(e) })
		if at < 0 && e.Op == pb.Edit_PUT { // it may differ in no more than its place
			e.Edit = proto.CloneOf(e.Edit)
			e.Carries = e.carriedFrom(problems)
		}
		if at < 0 {
			for _, part := range e.dividedAmong(problems) {
				named = append(named, part)
				if source != nil {
					sources[part.Edit] = source
				}
			}
			continue
		}
		if p := problems[at]; !e.accumulates() || p.Outcome.Rejection.GetCode() != record.CodeRepeated {
			e.repeat(p.Edit)
			named = append(named, e)
		}
		byRecord[id] = slices.Delete(problems, at, at+1)
	}
	slices.Reverse(named)
	return named
}

// repeat makes an edit stand for a failed one.
func (e Edit) repeat(failed Edit) {
	for own, f := range failed.sharedParts(e) {
		own.Value = f.Value // a mark goes by the spelling
	}
	e.Repeats, e.Carries = failed.Repeats, failed.Carries
}

// dividedAmong returns an add or an append as one edit for each of the problems that it has a part of, last first.
// An edit can repeat only one. The first keeps the conditions, and the fields that are new.
func (e Edit) dividedAmong(problems []Problem) (parts []Edit) {
	e.Edit = proto.CloneOf(e.Edit) // the transaction may be run again
	shares := func(p Problem) bool { return len(p.Edit.sharedParts(e)) > 0 }
	for i, p := range problems {
		shared, all := p.Edit.sharedParts(e), e.Fields
		if len(shared) == 0 {
			continue
		}
		e.Fields = slices.DeleteFunc(slices.Clone(all), func(f *pb.Field) bool { return shared[f] != nil })
		if !slices.ContainsFunc(problems[i+1:], shares) {
			e.Fields = all
			e.repeat(p.Edit)
			break
		}
		part := Edit{e.Region, &pb.Edit{Op: e.Op, Type: e.Type, Id: e.Id}}
		part.Fields = slices.DeleteFunc(all, func(f *pb.Field) bool { return shared[f] == nil })
		part.repeat(p.Edit)
		parts = append(parts, part)
	}
	return append(parts, e)
}

// sharedParts returns the fields of another add or append that this one has too, with its own.
func (e Edit) sharedParts(o Edit) map[*pb.Field]*pb.Field {
	shared := map[*pb.Field]*pb.Field{}
	if e.Op != o.Op || !e.accumulates() {
		return nil
	}
	for _, f := range o.Fields {
		if own := fieldOf(e.Edit, f.Name); own != nil && record.SameValue(record.Field{Value: own.Value}, record.Field{Value: f.Value}) {
			shared[f] = own
		}
	}
	return shared
}
