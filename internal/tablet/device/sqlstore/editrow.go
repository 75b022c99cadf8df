package sqlstore

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// editRow is a row of the table "edits", with its values.
type editRow struct {
	Edit
	number, call, span int64
	key                record.Key
	author             string
	time               time.Time
	nonce              uint64
	origin             string
	hops               int64
	upload             record.Sequence // 0 if it is in none
	saved, decides     bool
	settled            bool
	epoch              uint64
	position           record.Position
	asked              *pb.Edit
	moving             record.Body
	overwritten        *uint64
}

func (t *tx) insertEdit(e *editRow) {
	s := device.Summarize(e.Edit.Edit)
	t.exec(`INSERT INTO edits (number, call, span, region, type, id, key, op, size, decides, goes_to, author, time_ms, nonce, hops, upload, epoch, position)
		VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, nullif(?, ''), ?, ?, ?, ?, nullif(?, 0), ?, ?)`,
		e.number, e.call, e.span, e.table(), e.Id, e.key, int(e.Op), s.Size, s.Decides || e.decides, s.GoesTo, e.author, e.time.UnixMilli(), e.nonce, e.hops, e.upload,
		nullUnless(e.saved, e.epoch), nullUnless(e.saved, e.position))
	t.exec("INSERT INTO edit_values (number, edit, asked, moving) VALUES (?, ?, ?, ?)", e.number, e.Edit.Edit, nullUnless(e.asked != nil, e.asked), nullUnless(e.moving != nil, e.moving))
}

func nullUnless(set bool, value any) any {
	if set {
		return value
	}
	return nil
}

const selectEdits = `SELECT number, call, span, region, key, author, time_ms, nonce, origin, hops, upload, epoch, position, edit, asked, moving, decides, tail, settled, overwritten
	FROM edits CROSS JOIN edit_values USING (number) WHERE `

func (r row) edit() *editRow {
	e := &editRow{
		number: r.ColumnInt64(0), call: r.ColumnInt64(1), span: r.ColumnInt64(2), Edit: Edit{r.ColumnText(3), new(pb.Edit)}, key: r.key(4),
		author: r.ColumnText(5), time: time.UnixMilli(r.ColumnInt64(6)), nonce: r.unsigned(7), origin: r.ColumnText(8), hops: r.ColumnInt64(9),
		upload: record.Sequence(r.unsigned(10)), epoch: r.unsigned(11), position: record.Position(r.unsigned(12)), saved: !r.null(12), moving: r.body(15), decides: r.ColumnBool(16),
		settled: r.ColumnBool(18),
	}
	r.checkTail(17)
	r.message(13, e.Edit.Edit)
	if !r.null(14) {
		e.asked = new(pb.Edit)
		r.message(14, e.asked)
	}
	if !r.null(19) {
		e.overwritten = new(r.unsigned(19))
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

func (t *tx) rewrite(e *editRow) {
	t.exec("UPDATE edit_values SET edit = ? WHERE number = ?", e.Edit.Edit, e.number)
	t.exec("UPDATE edits SET size = ? WHERE number = ?", proto.Size(e.Edit.Edit), e.number)
}

// noteOverwritten keeps what the writer of an overwriting edit saw. The edit claims nothing, but later ones need to if it fails.
func (t *tx) noteOverwritten(number int64, hash uint64) {
	t.exec("UPDATE edit_values SET overwritten = ? WHERE number = ?", hash, number)
}

// seenHash returns the hash of the record that the writer of a put or a delete saw, or nil.
func (e *editRow) seenHash() *uint64 { return cmp.Or(e.SeenHash, e.overwritten) }

// shownEdit is the edit as the app made it.
func (e *editRow) shownEdit() Edit {
	if e.asked != nil {
		return Edit{e.Region, e.asked}
	}
	return e.Edit
}
