package sqlstore

import (
	"cmp"
	"math"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// An add or an append claims that its field existed, so that it does not bring back one that somebody has removed. But a field that
// only an unsaved edit has made is absent if that edit fails, and then nobody has removed it. So the claim is made once the field that
// the writer saw is known to have been saved: when the add is queued, or at the earlier edit's receipt, which the add waits for anyway.

// savedFields returns a function that reports whether a field is in a record's copy, or in what its unsaved edits are laid over.
// The two differ while the record lags behind its copy, or the copy behind a receipt.
func (t *tx) savedFields(name device.RecordName, copies []copied) func(field string) bool {
	var beneath *record.Record
	return func(field string) bool {
		if len(copies) > 0 && copies[0].Body.Get(field).Kind != pb.Field_ABSENT {
			return true
		}
		if beneath == nil {
			const firstUnsaved = "SELECT number FROM edits INDEXED BY edits_by_id WHERE " + ofRecord + " AND settled = 0 AND position IS NULL ORDER BY number"
			saved, _, _ := t.overlay(name, copies, cmp.Or(t.number(firstUnsaved, name), math.MaxInt64))
			beneath = &saved
		}
		return beneath.Body.Get(field).Kind != pb.Field_ABSENT
	}
}

// beneathAdds returns an upload's first edit of each record that has a later add which is unsent.
func (t *tx) beneathAdds(upload record.Sequence) map[device.RecordName]int64 {
	const unsentAdd = "a.type = e.type AND a.id = e.id AND a.number > e.number AND a.position IS NULL AND a.upload IS NULL AND a.op IN (?2, ?3)"
	const query = `SELECT region, type, id, number FROM (
			SELECT region, type, id, min(number) AS number FROM edits WHERE upload = ?1 AND settled = 0 GROUP BY region, type, id) e
		WHERE EXISTS (SELECT 1 FROM edits a INDEXED BY edits_by_id WHERE a.region = e.region AND a.settled = 0 AND ` + unsentAdd + `)
			OR EXISTS (SELECT 1 FROM edits a INDEXED BY edits_going WHERE a.goes_to = e.region AND ` + unsentAdd + ")"
	first := map[device.RecordName]int64{}
	for r := range t.rows(query, upload, int(pb.Edit_ADD), int(pb.Edit_APPEND)) {
		first[r.name(0)] = r.ColumnInt64(3)
	}
	return first
}

// claimSavedFields makes the claim in those adds, once the upload is answered.
func (v *verdicts) claimSavedFields(beneath map[device.RecordName]int64) {
	for name, first := range beneath {
		saved := madeFields{}
		for _, e := range v.laterEdits(name, first-1) {
			if e.accumulates() && e.upload == 0 && !e.saved && saved.claimIn(e) {
				v.rewrite(e)
				v.dirty[e.name()] = true
			}
			saved.note(e)
		}
	}
}

// madeFields has the fields that a record's saved edits have set, as long as no later edit has taken them away.
type madeFields map[string]bool

func (m madeFields) note(e *editRow) {
	fields := e.Fields
	if e.Op == opArrival {
		fields = fieldsOf(e.moving)
	}
	if e.Op == opArrival || e.Op == pb.Edit_DELETE {
		clear(m)
	}
	for _, f := range fields {
		if f.Kind == pb.Field_ABSENT || !e.saved && e.accumulates() && !sawField(e, f) {
			delete(m, f.Name)
		} else if e.saved {
			m[f.Name] = true
		}
	}
}

// claimIn reports whether it has changed the add.
func (m madeFields) claimIn(add *editRow) (changed bool) {
	for _, f := range add.Fields {
		if m[f.Name] && !f.Existed && sawField(add, f) {
			f.Existed, changed = true, true
		}
	}
	return changed
}

// sawField reports whether the writer of an add saw one of its fields. A long value has no fingerprint, nor has any that 0.3.0 saw.
func sawField(add *editRow, f *pb.Field) bool {
	if f.Seen == nil {
		return add.SeenPlace != nil
	}
	return *f.Seen != record.NoField.Fingerprint()
}
