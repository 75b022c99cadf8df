package sqlstore

import (
	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// mendOverwrites gives the unsent puts and deletes of format 1 the claims that Apply would have, from the copy beneath them.
// Without any they would overwrite on purpose. They alone have no time, whichever release has converted the store.
func (t *tx) mendOverwrites() {
	const unsent = "SELECT DISTINCT region, type, id FROM edits INDEXED BY edits_unanswered WHERE position IS NULL AND upload IS NULL AND time_ms = 0"
	for _, name := range t.names(unsent) {
		edits := t.edits("region = ? AND type = ? AND id = ? AND settled = 0", name)
		if len(edits) == 0 { // their values lay on a damaged page
			continue
		}
		var shown editing
		before, _, _ := t.overlay(name, t.copies(name), edits[0].number)
		shown.set(before)
		for _, e := range edits {
			overwrites := (e.Op == pb.Edit_PUT || e.Op == pb.Edit_DELETE) && e.SeenHash == nil && e.RequireHash == nil
			if overwrites && e.upload == 0 && !e.saved && e.time.UnixMilli() == 0 {
				t.claimSeen(e, &shown)
			}
			if e.Op == opArrival {
				shown.set(record.Record{Key: e.key, Body: e.moving})
			} else {
				shown.lay(e.Edit.Edit)
			}
		}
		t.recompute(name)
	}
}

// claimSeen rewrites a put or a delete that was made over this record. Without a seen place, its writer saw none.
func (t *tx) claimSeen(e *editRow, shown *editing) {
	e.SeenHash = new(uint64(0))
	if e.SeenPlace != nil && e.Op == pb.Edit_DELETE {
		e.SeenHash = new(shown.record().Hash())
	} else if e.SeenPlace != nil {
		patch := proto.CloneOf(e.Edit.Edit)
		patch.Op, patch.SeenHash, patch.Fields = pb.Edit_PATCH, nil, fieldsOf(shown.record().Body.Diff(record.MakeBody(e.Fields)))
		shown.noteSeen(patch)
		if record.Validate(patch) == nil {
			if shown.exists() && shown.key() != e.key {
				e.moving = blob(record.MakeBody(e.Fields))
			}
			t.exec("UPDATE edit_values SET asked = ?, moving = ? WHERE number = ?", e.Edit.Edit, nullUnless(e.moving != nil, e.moving), e.number)
			e.Edit.Edit = patch
		}
	}
	t.rewrite(e)
	t.exec("UPDATE edits SET op = ?, decides = ? WHERE number = ?", int(e.Op), e.decides || device.Summarize(e.Edit.Edit).Decides, e.number)
}
