package sqlstore

import (
	"bytes"
	"slices"

	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// A call may fail after one restore, and be in the backup that is restored next. If the app has made it again meanwhile, the new
// call stands for the old one: its rows in "vacated" name the old call, and it is skipped wherever that one has applied.
// Only adds and appends need this. Any other edit can apply twice, and has to, since it comes after the edits in between.

// retriable returns those of these problems that these edits may repeat, and that a later restore may show to have applied.
func (t *tx) retriable(numbers []int64, edits []Edit) []Problem {
	if len(numbers) == 0 || !slices.ContainsFunc(edits, Edit.accumulates) {
		return nil
	}
	problems := slices.DeleteFunc(t.problems(), func(p Problem) bool { return !slices.Contains(numbers, p.Number) })
	// A call that has failed in its first receipt would vacate its upload only as the epoch ends.
	uploads := slices.DeleteFunc(t.uploads("retained"), func(u *device.Upload) bool {
		return u.Outlived() || !slices.ContainsFunc(problems, func(p Problem) bool { return slices.Contains(u.Edits, p.Call) })
	})
	t.vacateFailed(uploads)
	for _, u := range uploads {
		t.saveUpload(u)
	}
	return slices.DeleteFunc(problems, func(p Problem) bool { return t.number("SELECT 1 FROM vacated WHERE "+vacatedBy, p.Call) == 0 })
}

const vacatedBy = "(vacated.call = ?1 OR vacated.number = ?1)"

// takeRetried returns the failed call that these edits repeat, or 0, and takes their problems off the list.
// The rest of that call may be repeated in another region.
func takeRetried(edits []Edit, problems *[]Problem) int64 {
	if !slices.ContainsFunc(edits, Edit.accumulates) {
		return 0
	}
	for _, call := range failedCalls(*problems) {
		left, repeated := slices.Clone(edits), map[int64]bool{}
		for _, p := range call {
			if at := slices.IndexFunc(left, p.Edit.sameEffect); at >= 0 {
				left, repeated[p.Number] = slices.Delete(left, at, at+1), true
			}
		}
		if len(left) == 0 {
			*problems = slices.DeleteFunc(*problems, func(p Problem) bool { return repeated[p.Number] })
			return call[0].Call
		}
	}
	return 0
}

func (e Edit) sameEffect(o Edit) bool {
	sameField := func(a, b *pb.Field) bool {
		return a.Name == b.Name && a.Kind == b.Kind && bytes.Equal(a.Value, b.Value)
	}
	return e.Op == o.Op && e.Type == o.Type && e.Id == o.Id && e.GetPlace() == o.GetPlace() && slices.EqualFunc(e.Fields, o.Fields, sameField)
}

// noteRetry links the call that has just been queued to the uploads that a failed one has left.
// If the cluster is known to hold that one, the new call is saved with it. A copy that holds that one holds both. It returns the new edits.
func (w *writer) noteRetry(failed int64) []*editRow {
	w.exec(`INSERT OR IGNORE INTO vacated (number, upload, call, applied) SELECT edits.number, vacated.upload, vacated.call, applied FROM vacated, edits
		WHERE edits.number >= ?2 AND `+vacatedBy, failed, w.call)
	w.exec("UPDATE edits SET held_in = (SELECT max(held_in) FROM vacated WHERE "+vacatedBy+") WHERE number >= ?2", failed, w.call)
	for _, e := range w.edits("number >= ? AND "+appliedElsewhere, w.call) {
		w.acknowledgeElsewhere(e, w.epoch(), 0)
	}
	return w.edits("number >= ?", w.call)
}
