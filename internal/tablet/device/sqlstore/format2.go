package sqlstore

import (
	"time"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// mendUnsent puts right the unsent edits of format 2, as far as the store can tell what happened to them.
// Where it cannot be sure, both values are kept, one of them in a problem.
func (t *tx) mendUnsent() {
	var synced time.Time
	t.setting("synced", &synced)
	for _, name := range t.names("SELECT DISTINCT region, type, id FROM edits INDEXED BY edits_unanswered WHERE position IS NULL AND upload IS NULL") {
		edits := t.edits("region = ? AND type = ? AND id = ? AND settled = 0", name)
		if len(edits) == 0 { // their values lay on a damaged page
			continue
		}
		var shown editing
		before, _, _ := t.overlay(name, t.copies(name), edits[0].number)
		shown.set(before)
		for i, e := range edits {
			unsent := e.upload == 0 && !e.saved && shown.exists()
			if unsent && e.asked != nil && t.mayHaveLostBase(e, synced) {
				t.reportUnmet(e, shown.record().Body)
			}
			if unsent && i == 0 && t.wasHidden(name, e) {
				claimNothing(e.Edit.Edit)
				t.rewrite(e)
			}
			shown.lay(e.Edit.Edit)
		}
	}
}

// mayHaveLostBase reports whether a put may have left fields to an earlier edit which has since failed or been withdrawn.
// A withdrawal leaves only a gap in the numbers, and after a whole sync a download is by far the likelier cause of a difference.
func (t *tx) mayHaveLostBase(put *editRow, synced time.Time) bool {
	return t.number("SELECT 1 FROM problems WHERE region = ? AND type = ? AND id = ? AND call < ?", put.name(), put.call) == 1 ||
		put.time.After(synced) && t.number("SELECT count(*) FROM edits WHERE number <= ?", put.number) < put.number
}

// reportUnmet makes a problem of the fields that a put asks for and will not set. They are not added to the put:
// a sync that was cut leaves no trace, so the values in their place may be another writer's, which the put must not undo.
func (t *tx) reportUnmet(put *editRow, shown record.Body) {
	var differ []string
	for _, f := range fieldsOf(shown.Diff(record.MakeBody(put.asked.Fields))) {
		differ = append(differ, f.Name)
	}
	if lost := put.leftOut(differ); len(lost) > 0 {
		t.newVerdicts().addProblem(put, &pb.Outcome{Conflict: &pb.Conflict{Code: record.ConflictKeptServer, Lost: lost}}, false)
	}
}

// wasHidden reports whether a record's first edit claims to have seen it at a place that the needs leave out.
func (t *tx) wasHidden(name device.RecordName, e *editRow) bool {
	return e.SeenPlace != nil && !t.overlayState.needed(name.Table, record.MakeKey(*e.SeenPlace, name.ID))
}
