package sqlstore

import (
	"time"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
)

// mendUnsent puts right the unsent edits of format 2, as far as the store can tell what happened to them.
// Where it cannot be sure, the edit applies as asked and the server keeps what it replaces as a conflict.
func (t *tx) mendUnsent() {
	var synced time.Time
	t.setting("synced", &synced)
	for _, name := range t.names("SELECT DISTINCT region, type, id FROM edits INDEXED BY edits_unanswered WHERE position IS NULL AND upload IS NULL") {
		edits := t.edits("region = ? AND type = ? AND id = ? AND settled = 0", name)
		var shown editing
		before, _, _ := t.overlay(name, t.copies(name), edits[0].number)
		shown.set(before)
		changed := false
		for i, e := range edits {
			unsent := e.upload == 0 && !e.saved && shown.exists()
			if unsent && e.asked != nil && e.time.After(synced) && restoreLeftOut(e, shown.record().Body) {
				t.rewrite(e)
				changed = true
			}
			if unsent && i == 0 && t.wasHidden(name, e) {
				claimNothing(e.Edit.Edit)
				t.rewrite(e)
			}
			shown.lay(e.Edit.Edit)
		}
		if changed {
			t.recompute(name)
		}
	}
}

// restoreLeftOut gives a put the fields that it left to an edit which has since failed or been withdrawn.
// With no download since the put was made, nothing else makes its record differ from what it asks for.
func restoreLeftOut(put *editRow, shown record.Body) bool {
	var differ []string
	for _, f := range fieldsOf(shown.Diff(record.MakeBody(put.asked.Fields))) {
		differ = append(differ, f.Name)
	}
	fields := put.leftOut(differ)
	for _, f := range fields {
		f.Seen = new(record.Field{Kind: f.Kind, Value: f.Value}.Fingerprint())
	}
	put.Fields = append(put.Fields, fields...)
	return len(fields) > 0
}

// wasHidden reports whether a record's first edit claims to have seen it at a place that the table's need leaves out.
func (t *tx) wasHidden(name device.RecordName, e *editRow) bool {
	need, wanted := t.overlayState.needs[name.Table]
	return wanted && e.SeenPlace != nil && !need.Contains(record.MakeKey(*e.SeenPlace, name.ID))
}
