package sqlstore

import (
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// A call may fail after one restore, and be in the backup that is restored next. If the app has made it again meanwhile, the new
// call stands for the old one: its rows in "vacated" name the old call, and it is skipped wherever that one has applied.
// The same holds if another copy of the store saves the old call. A retry that also makes new edits cannot be skipped, so it is parked.
// Only adds and appends need this. Any other edit can apply twice, and has to, since it comes after the edits in between.

// convertedProblemsSetting has the last problem that a format before 6 has stored.
const convertedProblemsSetting = "last converted problem"

// retriable returns those of these problems that these edits may repeat, and that may yet turn out to have applied.
func (t *tx) retriable(numbers []int64, edits []Edit) []Problem {
	if len(numbers) == 0 || !slices.ContainsFunc(edits, Edit.accumulates) {
		return nil
	}
	problems := t.problemsWhere("number IN (SELECT value FROM json_each(?))", asJSON{numbers})
	var converted int64
	t.setting(convertedProblemsSetting, &converted)
	for i, p := range problems {
		// The office may have applied it under nodes of 0.5.0, which left no mark on the record. No earlier format says which nodes it has met.
		problems[i].inDoubt = p.inDoubt || p.Number <= converted && knownToOffice(p.Outcome)
	}
	t.nameLostParts(problems)
	// A call that has failed in its first receipt would vacate its upload only as the epoch ends.
	uploads := slices.DeleteFunc(t.uploads("retained"), func(u *device.Upload) bool {
		return u.Outlived() || !slices.ContainsFunc(problems, func(p Problem) bool { return slices.Contains(u.Edits, p.Call) })
	})
	t.vacateFailed(uploads)
	for _, u := range uploads {
		t.saveUpload(u)
	}
	inNoUpload := func(p Problem) bool { return t.number("SELECT 1 FROM vacated WHERE "+vacatedBy, p.Call) == 0 }
	v := t.newVerdicts()
	for _, p := range problems {
		// An upload that was refused whole has taken no number, so another copy of the store may have sent the call since.
		if !p.Parked && p.Outcome.Rejection != nil && p.repeatedBy(edits) && inNoUpload(p) {
			if sent := t.sentAs(p); sent.Edit != nil {
				v.standInAt(&editRow{Edit: sent, number: p.Call, call: p.Call, author: p.Author, nonce: rand.Uint64()}, sent.Region)
			}
		}
	}
	v.saveStandIns()
	return slices.DeleteFunc(problems, func(p Problem) bool { return !p.inDoubt && inNoUpload(p) || t.refusedByPostgres(p.Call) })
}

// sentAs returns a problem's edit, or the put of its request. It returns none if PostgreSQL has refused that, which holds for every copy.
func (t *tx) sentAs(p Problem) Edit {
	if !slices.Contains(t.requestedTypes(), p.Edit.Type) {
		return p.Edit
	}
	for r := range t.rows("SELECT sender, put, tail FROM requests WHERE call = ? AND verdict IS NULL", p.Call) {
		return Edit{request.Region(r.ColumnText(0)), r.put(1)}
	}
	return Edit{}
}

// repeatedBy reports whether the problem is of an add or an append that is among these edits.
func (p Problem) repeatedBy(edits []Edit) bool {
	return p.Edit.accumulates() && slices.ContainsFunc(edits, p.Edit.sameEffect)
}

const vacatedBy = "(vacated.call = ?1 AND NOT mixed OR vacated.number = ?1)"

// retry says which failed calls' adds or appends a new call makes again.
type retry struct {
	calls   []int64
	mixed   bool // no one of them has all of its edits
	inDoubt bool // one of them is, so the new call is parked
	edits   []*editRow
}

// takeRetried takes the problems of the call that these edits repeat off the list. The rest of that call may be repeated in another region.
func takeRetried(edits []Edit, problems *[]Problem) (r retry) {
	for _, call := range failedCalls(*problems) {
		if !slices.ContainsFunc(call, func(p Problem) bool { return p.repeatedBy(edits) }) {
			continue
		}
		left, repeated := slices.Clone(edits), map[int64]bool{}
		for _, p := range call {
			if at := slices.IndexFunc(left, p.Edit.sameEffect); at >= 0 {
				left, repeated[p.Number] = slices.Delete(left, at, at+1), true
			}
		}
		if len(left) == 0 {
			*problems = slices.DeleteFunc(*problems, func(p Problem) bool { return repeated[p.Number] })
			return retry{calls: []int64{call[0].Call}, inDoubt: call[0].inDoubt}
		}
		r = retry{calls: append(r.calls, call[0].Call), mixed: true, inDoubt: r.inDoubt || call[0].inDoubt}
	}
	return r
}

func (e Edit) sameEffect(o Edit) bool {
	sameField := func(a, b *pb.Field) bool {
		return a.Name == b.Name && record.SameValue(record.Field{Kind: a.Kind, Value: a.Value}, record.Field{Kind: b.Kind, Value: b.Value})
	}
	return e.Op == o.Op && e.Type == o.Type && e.Id == o.Id && e.GetPlace() == o.GetPlace() && slices.EqualFunc(e.Fields, o.Fields, sameField)
}

// noteRetry links the call that has just been queued to the uploads that the failed ones have left.
// If the cluster is known to hold one, the new call is saved with it, or parked. A copy that holds that one holds both. It returns the new edits.
func (w *writer) noteRetry(r retry) []*editRow {
	const left = `SELECT upload, min(call) AS call, max(applied) AS applied, min(mixed) AS mixed, max(held_in) AS held_in FROM vacated
		WHERE call IN (SELECT value FROM json_each(?1)) AND NOT mixed OR number IN (SELECT value FROM json_each(?1)) GROUP BY upload`
	w.exec(`INSERT INTO vacated (number, upload, call, applied, mixed, held_in) SELECT edits.number, l.upload, l.call, applied, mixed OR ?3, l.held_in FROM (`+left+`) l, edits
		WHERE edits.number >= ?2 ON CONFLICT DO UPDATE SET applied = max(applied, excluded.applied)`, asJSON{r.calls}, w.call, r.mixed || r.calls[0] > lostParts)
	if w.number("SELECT mixed FROM vacated WHERE number = ? AND mixed", w.call) == 0 {
		w.exec("UPDATE edits SET held_in = (SELECT coalesce(max(held_in), 0) FROM vacated WHERE "+vacatedBy+") WHERE number >= ?2", r.calls[0], w.call)
		for _, e := range w.edits("number >= ? AND "+appliedElsewhere, w.call) {
			w.acknowledgeElsewhere(e, w.epoch(), 0)
		}
	}
	return w.edits("number >= ?", w.call)
}

var mayDouble = &pb.Error{Code: wire.CodeSequenceReused, Message: "the call repeats an add or an append that may have applied after all"}

// settleRetries is for new calls once they show.
func (t *tx) settleRetries(retries []retry) {
	if len(retries) == 0 {
		return
	}
	v := t.newVerdicts()
	for _, r := range retries {
		for _, e := range r.edits {
			v.dirty[e.name()] = true
		}
		if r.inDoubt && len(r.edits) > 0 && !r.edits[0].saved {
			v.park(r.edits, mayDouble)
		}
	}
	v.parkMixed(0)
	v.finish()
}

// parkMixed parks the mixed retries that are linked to an upload in which a failed call has applied. To make one again is then the app's choice.
func (v *verdicts) parkMixed(answered record.Sequence) {
	calls := map[int64]bool{}
	const doubling = "SELECT number FROM vacated WHERE mixed AND upload IN (SELECT upload FROM vacated v CROSS JOIN uploads u ON u.number = v.upload WHERE applied AND (retained OR upload = ?))"
	for r := range v.rows("DELETE FROM vacated WHERE mixed AND number IN ("+doubling+") RETURNING number", answered) {
		calls[r.ColumnInt64(0)] = true
	}
	if len(calls) == 0 {
		return
	}
	v.correctProblems(calls, parkedInDoubt)
	for _, call := range slices.Sorted(maps.Keys(calls)) {
		v.park(v.callRows(call), mayDouble)
	}
}
