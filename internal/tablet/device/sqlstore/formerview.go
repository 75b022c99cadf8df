package sqlstore

import (
	"bytes"
	"maps"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// Earlier releases took downloads without knowing which adds they held, and before format 3 they deleted a record that left its group.
// So their copy and queue do not always tell what to show. What they showed does, and is kept in view until its table has arrived whole.

// pinDoubted is for a record whose copy may hold adds that have no receipt. It pins the values that those were shown on.
func (t *tx) pinDoubted(name device.RecordName) {
	h, shown := t.history(name), t.shown(name)
	v := h.overlay(nil).views[name.Region]
	if sameRecord(shown, v.record()) {
		return // the copy has not changed beneath them
	}
	if !shown.Exists() || sameRecord(shown, v.start) { // the release may have hidden the record or its adds, so they are shown as far as is safe
		for _, e := range h.rows {
			e.contested = e.upload != 0 || e.author != t.user || t.number("SELECT 1 FROM vacated WHERE number = ?", e.number) == 1
		}
		shown = h.overlay(nil).views[name.Region].record()
	}
	fields, pinned := beneathAdds(shown, v.laid), map[record.Sequence]bool{}
	for _, e := range v.laid {
		if e.accumulates() && !e.saved && !pinned[e.upload] { // an earlier upload's may fail
			t.setPinned(e, blob(fields))
			pinned[e.upload] = true
		}
	}
	t.markGroups(name.Table, "$.Early")
}

// withPins returns a record of the copy with the values that its edits have pinned.
func (h *history) withPins(region string, r record.Record) record.Record {
	if at := slices.IndexFunc(h.rows, func(e *editRow) bool { return e.pinned != nil && e.Region == region }); at >= 0 {
		r.Body = r.Body.Patched(h.rows[at].pinned)
	}
	return r
}

// endPins drops a record's pins once a receipt or a download has told what the copy holds.
func (h *history) endPins() {
	if !slices.ContainsFunc(h.rows, func(e *editRow) bool { return e.pinned != nil && (e.saved || h.overlayState.groups(e.table()).Whole()) }) {
		return
	}
	for _, e := range h.rows {
		if e.pinned != nil {
			h.setPinned(e, nil)
		}
	}
}

// markGroups sets a flag of device.Group, which the table's next whole download clears.
func (t *tx) markGroups(table record.Table, flag string) {
	t.exec("UPDATE groups SET description = json_set(description, ?, json('true')) WHERE region = ? AND type = ?", flag, table)
}

// beneathAdds returns the fields that some edits have added or appended to, as they must have been for a record to result.
// It leaves out those that one of the edits sets.
func beneathAdds(result record.Record, edits []*editRow) record.Body {
	r, replaced, beneath := editing{whole: result}, map[string]bool{}, map[string]*pb.Field{}
	for _, e := range slices.Backward(edits) {
		if !r.exists() || e.Op == pb.Edit_PUT || e.Op == pb.Edit_DELETE {
			break
		}
		for _, f := range e.Fields {
			replaced[f.Name] = replaced[f.Name] || !e.accumulates()
			if sum := r.fields().Get(f.Name); !replaced[f.Name] && sum.Kind != pb.Field_ABSENT {
				if e.origin == "" || f.GetSeen() != sum.Fingerprint() { // format 3 could leave out an add that had followed its record
					r.lay(e.inverse(f, sum.Value))
				}
				beneath[f.Name] = &pb.Field{Name: f.Name, Value: slices.Clone(r.fields().Get(f.Name).Value)}
			} else if !e.accumulates() {
				delete(beneath, f.Name) // the adds lie on this edit's value
			}
		}
	}
	return record.MakeBody(slices.Collect(maps.Values(beneath)))
}

// inverse returns the edit that takes one field of an add or an append off the value that it has made.
func (e *editRow) inverse(f *pb.Field, sum []byte) *pb.Edit {
	item := bytes.TrimSpace(f.Value)
	op, value := pb.Edit_ADD, bytes.TrimPrefix(append([]byte("-"), item...), []byte("--"))
	if e.Op == pb.Edit_APPEND {
		for _, end := range [][]byte{[]byte("]"), item, []byte(",")} {
			sum = bytes.TrimSuffix(bytes.TrimSpace(sum), end)
		}
		op, value = pb.Edit_PATCH, slices.Concat(sum, []byte("]"))
	}
	return &pb.Edit{Op: op, Type: e.Type, Id: e.Id, Fields: []*pb.Field{{Name: f.Name, Value: value}}}
}

// mendCutDownloads is for the tables whose groups stand at different positions, so that a record may lie between two.
// Such a table is not ready. A record that only its edits had kept in view gets a departed row, on which they all lie.
func (t *tx) mendCutDownloads() {
	for _, table := range t.tables() {
		apart := func(g device.Group) bool {
			return g.Epoch != table.Groups[0].Epoch || g.Position != table.Groups[0].Position
		}
		if !slices.ContainsFunc(table.Groups, apart) {
			continue
		}
		t.markGroups(table.Name, "$.Early")
		t.markGroups(table.Name, "$.New")
		for id := range t.tangled(table.Name, record.Range{}) {
			name := device.RecordName{Table: table.Name, ID: id}
			shown, v := t.shown(name), t.history(name).overlay(nil).views[name.Region]
			if shown.Exists() && len(v.copies) == 0 && !v.exists() {
				shown.Body = shown.Body.Patched(beneathAdds(shown, t.edits(ofRecord+" AND "+isShown, name)))
				t.keepInView([]departure{{name, copied{Record: shown}}})
			}
		}
	}
}
