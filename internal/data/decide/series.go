package decide

import (
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
)

// A tablet that logs readings in one large record sends thousands of calls of one small edit. Copying and hashing the record for
// each would take minutes. But a version needs only its patch, and a group's digest is written once for the entry.
// So such calls share an editor, and the record's draft and its group's head are brought up to date when the series ends.

// seriesOf returns the draft and the editor with which a call can go on, or no editor if it must be decided in the usual way.
func (r *run) seriesOf(first, end int) (*recordDraft, *record.Editor) {
	e := r.u.edits[first]
	if end-first > 1 || r.u.rejections[first] != nil || !record.EditsFields(e) || e.Place != nil || e.Followed != nil || r.isBlocked(e) || !r.receiptHasRoom() {
		return nil, nil
	}
	if r.repeatedID(first) != 0 || e.Carries != nil {
		return nil, nil
	}
	t := r.lastTable
	if t == nil || t.Name.Type != e.Type || t.Name.Region != r.u.Upload.Region {
		t = r.tables[record.Table{Region: r.u.Upload.Region, Type: e.Type}]
	}
	if t == nil || t.rules != nil || t.keepPrevious {
		return nil, nil
	}
	draft := t.records[e.Id]
	if draft == nil || draft.Size < editorBytes || draft.position < r.applied.Position {
		return nil, nil
	}
	if stranger, err := r.metStranger(t, first); stranger || err != nil {
		return nil, nil
	}
	if r.series[draft] == nil {
		put(&r.series, draft, record.NewEditor(draft.Record))
		r.work += int64(draft.Size)
	}
	return draft, r.series[draft]
}

// applyInSeries decides a call of one edit, and logs its patch.
func (r *run) applyInSeries(draft *recordDraft, editor *record.Editor, i int) (failure record.Result) {
	e, g := r.u.whole(i), draft.group
	r.work += int64(editor.ComparisonCost(e))
	result, patch := editor.ApplyAndPatch(e, r.u.policy(e, g.table.keepServer))
	if result.Failed() {
		return result
	}
	r.meet(i, result.Conflicts)
	if len(patch) > 0 {
		r.held += len(patch)
		r.receipt.Changed++
		r.noteSeriesAppends(draft, editor, patch)
		r.numberEdit(g.table.Name, e.Id, false)
		r.emit(g, record.Update{Op: record.Patch, ID: e.Id, Body: patch})
	}
	return failure
}

// endSeries brings a draft up to date with its series, if it has one.
func (r *run) endSeries(draft *recordDraft) {
	if editor := r.series[draft]; editor != nil {
		delete(r.series, draft)
		delete(r.lengths, draft)
		draft.group.head.Remove(draft.Current)
		before := draft.Body
		draft.Current = store.CurrentOf(editor.Record())
		r.noteDropped(draft.group.table.Name, draft.ID, before, draft.Body)
		draft.group.head.Add(draft.Current)
		r.work += openingCost * int64(draft.Size)
	}
}
