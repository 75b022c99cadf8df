package sqlstore

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/versions"
	"github.com/grouplog/grouplog/proto/pb"
)

// A put has the whole record, as its author last saw it. If it fails and the app makes it again, the copy may have changed since.
// So such a put counts only for the fields that the failed one changed, and for those in which it differs from that one.
// If it does differ, the app may have made it from a new read, and mean the other values too. A conflict then keeps those.

// failedPut is a put among the problems that the app resolves.
type failedPut struct{ made, draft *pb.Edit }

func merges(e *pb.Edit) bool { return e.Op == pb.Edit_PUT && e.SeenHash != nil && e.RequireHash == nil }

func (t *tx) failedPuts(numbers []int64) (puts []failedPut) {
	if len(numbers) == 0 {
		return nil
	}
	for _, p := range t.problemsWhere("number IN (SELECT value FROM json_each(?))", asJSON{numbers}) {
		if merges(p.Edit.Edit) && device.Failed(p.Outcome) {
			// An earlier format kept neither the time nor the draft.
			if draft, call := t.keptDraft(p); call.TimeMs != 0 || draft.Op == pb.Edit_PATCH {
				puts = append(puts, failedPut{p.Edit.Edit, draft.Edit})
			}
		}
	}
	return puts
}

// rebased returns an edit as it is to be made on this record.
func (w *writer) rebased(e Edit, now *editing) Edit {
	at := slices.IndexFunc(w.retriedPuts, func(p failedPut) bool { return p.made.Type == e.Type && p.made.Id == e.Id })
	if at < 0 || !merges(e.Edit) {
		return e
	}
	failed, asked := w.retriedPuts[at], record.MakeBody(e.Fields)
	w.retriedPuts = slices.Delete(w.retriedPuts, at, at+1)
	if !now.exists() {
		return e
	}
	outdatedSum := func(f *pb.Field) bool {
		return fieldOf(failed.draft, sumPrefix+f.Name) != nil && now.fields().Get(f.Name).Fingerprint() != fieldOf(failed.draft, f.Name).GetSeen()
	}
	changed := slices.DeleteFunc(slices.Clone(failed.draft.Fields), func(f *pb.Field) bool {
		return f.Name == placeName || strings.HasPrefix(f.Name, sumPrefix) || outdatedSum(f) || onlyCarried(f) || versions.MayBeUnmeant(f)
	})
	revised := record.MakeBody(failed.made.Fields).Changes(asked)
	body := now.record().Body.Patched(record.MakeBody(changed)).Patched(record.MakeBody(revised))
	unapplied := &pb.Conflict{Code: record.ConflictKeptServer, Lost: body.Changes(asked)}
	put := proto.CloneOf(e.Edit)
	put.Fields = record.Body(nil).Changes(body)
	put.Carries = slices.DeleteFunc(joinCarried(failed.draft.Carries, failed.made.Carries), func(sum *pb.Carried) bool {
		sets := func(f *pb.Field) bool { return f.Name == sum.Field }
		return !slices.ContainsFunc(changed, sets) || slices.ContainsFunc(revised, sets)
	})
	if seen := failed.draft.SeenPlace; seen != nil && put.Place != nil && *put.Place == *seen && fieldOf(failed.draft, placeName) == nil && *seen != now.key().Place() {
		unapplied.LostPlace, put.Place = put.Place, nil
	}
	unsure := len(revised) > 0 || slices.ContainsFunc(failed.draft.Fields, versions.MayBeUnmeant)
	inDoubt := func(f *pb.Field) bool { return outdatedSum(f) || versions.MayBeUnmeant(fieldOf(failed.draft, f.Name)) }
	if len(revised) > 0 && len(unapplied.Lost) > 0 || unsure && unapplied.LostPlace != nil || slices.ContainsFunc(unapplied.Lost, inDoubt) {
		w.raise(e, unapplied)
	}
	return Edit{e.Region, put}
}

// onlyCarried reports whether a draft has a field only in case an earlier patch of its upload fails; see sharing.go.
func onlyCarried(f *pb.Field) bool { return f.Seen != nil && *f.Seen == fingerprintOf(f) }

func sets(draft *pb.Edit, field string) bool {
	return slices.ContainsFunc(draft.Fields, func(f *pb.Field) bool { return f.Name == field && !onlyCarried(f) })
}

// Names that no field has, among those that a draft has inherited.
const (
	placeName = ""
	sumPrefix = "\x00" // and that of a field whose value the draft may have taken over from an add or an append which had failed before
)

// withInherited returns the draft of an edit that has just failed. A put's also gets the fields that it had left to the edits which have
// failed with it. Those claim to have seen no value, and are only for a retry. A sum is not among them: it would replace others' adds.
func (v *verdicts) withInherited(e *editRow) *pb.Edit {
	draft, own := proto.CloneOf(e.Edit.Edit), firstDraft(e.Edit.Edit)
	for _, f := range own.Fields { // a change that undid a failed edit's is no longer in the draft
		e.inheritField(draft, f)
	}
	v.wished[e.name()].leaveTo(e, draft)
	if e.Place != nil && (own.SeenPlace == nil || *own.SeenPlace != *e.Place) { // as it was made, it created its record or changed the place
		draft.Fields = append(draft.Fields, &pb.Field{Name: placeName})
	}
	for _, sum := range e.Carries {
		if fieldOf(e.Edit.Edit, sum.Field) != nil {
			draft.Fields = append(draft.Fields, &pb.Field{Name: sumPrefix + sum.Field})
		}
	}
	return draft
}

func (e *editRow) inheritField(draft *pb.Edit, f *pb.Field) {
	put := editRow{asked: cmp.Or(e.asked, e.Edit.Edit)} // a create is its own draft
	if asked := put.askedFor(f.Name); asked != nil && !onlyCarried(f) && !sets(draft, f.Name) {
		draft.Fields = append(draft.Fields, asked)
	}
}

// wishes has what a record's removed edits were to do to each field, and to its place.
type wishes map[string][]wish

type wish struct {
	edit  int64
	value *uint64 // its fingerprint, if that is known
}

func (v *verdicts) noteWishes(e *editRow) {
	w := v.wished[e.name()]
	if w == nil {
		w = wishes{}
		v.wished[e.name()] = w
	}
	note := func(name string, value *uint64) { w[name] = append(w[name], wish{e.number, value}) }
	if e.Place != nil && *e.Place != e.GetSeenPlace() {
		note(placeName, nil)
	}
	for _, f := range e.Fields {
		if !e.accumulates() && !onlyCarried(f) {
			note(f.Name, new(fingerprintOf(f)))
		}
	}
	if e.replaces() && e.outline != nil {
		for name, c := range v.changes(e) {
			note(name, c.After)
		}
	}
}

func (w wishes) leaveTo(put *editRow, draft *pb.Edit) {
	for _, name := range slices.Sorted(maps.Keys(w)) {
		// A put that has another value has not taken it from them: it may have been made on a row that lacked them.
		asked := (&editRow{asked: cmp.Or(put.asked, put.Edit.Edit)}).askedFor(name)
		shared := func(o wish) bool {
			return o.edit < put.number && (o.value == nil || asked != nil && *o.value == fingerprintOf(asked))
		}
		switch f := (&pb.Field{Name: name}); {
		case !slices.ContainsFunc(w[name], shared):
		case name != placeName:
			put.inheritField(draft, f)
		case fieldOf(draft, name) == nil:
			draft.Fields = append(draft.Fields, f)
		}
	}
}

// leaveToProblems is withInherited for the puts that have failed first, as when their calls were aborted while an earlier edit was on its way.
func (v *verdicts) leaveToProblems(first *editRow) {
	for _, name := range first.names() {
		for _, p := range v.problemsWhere(ofRecord+" AND call > ? AND number IN (SELECT number FROM failed_drafts WHERE number = problems.number AND draft IS NOT NULL)", name, first.number) {
			draft, _ := v.keptDraft(p)
			had := len(draft.Fields)
			v.wished[first.name()].leaveTo(&editRow{number: p.Call, asked: p.Edit.Edit}, draft.Edit)
			if len(draft.Fields) > had {
				v.exec("UPDATE failed_drafts SET draft = ? WHERE number = ?", draft.Edit, p.Number)
			}
		}
	}
}
