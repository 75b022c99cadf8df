package decide

import (
	"bytes"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// A log gives a long list by its new items only. A reader of the feed may hold them already, from an export, so the history says
// where in the list they begin.

// appendedAt returns how many items each list had that an update appends to, or nil if there is none.
func appendedAt(before record.Body, update record.Update) (at map[string]uint32) {
	if update.Op != record.Patch {
		return nil
	}
	for f := range update.Body.Fields() {
		if f.Kind == pb.Field_APPENDED {
			put(&at, string(f.Name), countItems(before.Get(string(f.Name)).Value))
		}
	}
	return at
}

// noteSeriesAppends notes the same for a patch that the editor has just applied. A list is counted once in a series.
func (r *run) noteSeriesAppends(draft *recordDraft, editor *record.Editor, patch record.Body) {
	var at map[string]uint32
	lengths := r.lengths[draft]
	for f := range patch.Fields() {
		name := string(f.Name)
		if f.Kind != pb.Field_APPENDED {
			delete(lengths, name)
			continue
		}
		added := countItems(f.Value)
		had, known := lengths[name]
		if !known {
			had = countItems(editor.Get(name).Value) - added
		}
		put(&at, name, had)
		put(&lengths, name, had+added)
	}
	if at != nil {
		put(&r.lengths, draft, lengths)
		note := &pb.History_Record{Call: uint32(len(r.applied.Made)), Type: draft.group.table.Name.Type, Id: draft.ID, AppendedAt: at}
		r.applied.Records = append(r.applied.Records, note)
	}
}

// countItems returns the length of a stored list.
func countItems(list []byte) (count uint32) {
	d := jsontext.NewDecoder(bytes.NewBuffer(list), jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	for _, err := d.ReadToken(); err == nil && d.PeekKind() != ']'; count++ {
		_, err = d.ReadValue()
	}
	return count
}
