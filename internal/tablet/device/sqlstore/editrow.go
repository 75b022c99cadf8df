package sqlstore

import (
	"cmp"
	"time"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/versions"
	"github.com/grouplog/grouplog/proto/pb"
)

// The store's own operations. No such row is sent.
const (
	opArrival   pb.Edit_Op = -1 // shows the record of the move before it in its target, until the copy has it
	opLost      pb.Edit_Op = -2 // an edit whose content is gone, so that it cannot be made again
	opDeparture pb.Edit_Op = -3 // hides a record that a receipt says has moved away, until the copy has lost it
)

// editRow is a row of the table "edits", with its values. queue.sql explains the columns.
type editRow struct {
	Edit               // as it is to be sent
	number, call, span int64
	key                record.Key
	author             string
	time               time.Time
	nonce              uint64
	origin, goesTo     string
	hops               int64
	base               int64           // 0 if it is frozen
	upload             record.Sequence // 0 if it is in none
	saved, decides     bool
	contested          bool
	applied            device.Group // only its epoch and position
	epoch, heldIn      uint64
	position           record.Position
	asked              *pb.Edit
	outline            []byte // encoded, and only as far as the draft does not tell it
	moving, pinned     record.Body
	movingThrough      int64
}

const selectEdits = `SELECT number, call, span, region, key, author, time_ms, nonce, origin, hops, upload, epoch, position, edit, asked, moving, decides, tail,
	goes_to, base, held_in, contested, moving_through, applied_in, applied_at, pinned FROM edits CROSS JOIN edit_values USING (number) WHERE `

func (r row) edit() *editRow {
	e := &editRow{
		number: r.ColumnInt64(0), call: r.ColumnInt64(1), span: r.ColumnInt64(2), Edit: Edit{r.ColumnText(3), new(pb.Edit)}, key: r.key(4),
		author: r.ColumnText(5), time: time.UnixMilli(r.ColumnInt64(6)), nonce: r.unsigned(7), origin: r.ColumnText(8), hops: r.ColumnInt64(9),
		upload: record.Sequence(r.unsigned(10)), epoch: r.unsigned(11), position: record.Position(r.unsigned(12)), saved: !r.null(12), moving: r.body(15), decides: r.ColumnBool(16),
		goesTo: r.ColumnText(18), base: r.ColumnInt64(19), heldIn: r.unsigned(20), contested: r.ColumnBool(21), movingThrough: r.ColumnInt64(22), pinned: r.body(25),
		applied: device.Group{Epoch: r.unsigned(23), Position: record.Position(r.unsigned(24))},
	}
	r.checkTail(17)
	r.message(13, e.Edit.Edit)
	if e.Op != opArrival {
		e.outline, e.moving = e.moving, nil
	}
	if !r.null(14) {
		e.asked = new(pb.Edit)
		r.message(14, e.asked)
	}
	return e
}

// edits returns the rows that match a condition, in order.
func (t *tx) edits(where string, args ...any) (edits []*editRow) {
	for r := range t.rows(selectEdits+where+" ORDER BY number", args...) {
		edits = append(edits, r.edit())
	}
	return edits
}

// callRows returns what is left of the call that starts at this number.
func (t *tx) callRows(call int64) []*editRow {
	return t.edits("call = ?1 AND number >= ?1 AND number < (SELECT call + span FROM edits WHERE number >= ?1 ORDER BY number LIMIT 1)", call)
}

// made returns the edit as the app made it. Of a put that has settled, only its patch is left.
func (e *editRow) made() Edit {
	if e.asked != nil && e.asked.Op == pb.Edit_PUT {
		return Edit{e.Region, versions.Unmarked(e.asked)}
	}
	return e.Edit
}

// home returns the region that the edit was made for.
func (e *editRow) home() string { return cmp.Or(e.origin, e.Region) }

func (e Edit) accumulates() bool { return record.Accumulates(e.Edit) }

func (e *editRow) overwrites() bool { return e.Op == pb.Edit_PUT && e.SeenHash == nil }

func (e *editRow) replaces() bool { return e.overwrites() || e.Op == pb.Edit_DELETE }

// setsAnew reports whether the edit leaves nothing of a field's earlier value.
func (e *editRow) setsAnew(field string) bool {
	return e.replaces() || !e.accumulates() && fieldOf(e.Edit.Edit, field) != nil
}

func fieldOf(e *pb.Edit, name string) *pb.Field {
	for _, f := range e.GetFields() {
		if f.Name == name {
			return f
		}
	}
	return nil
}

func fingerprintOf(f *pb.Field) uint64 {
	return record.Field{Kind: f.Kind, Value: f.Value}.Fingerprint()
}
