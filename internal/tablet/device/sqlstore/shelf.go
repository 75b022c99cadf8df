package sqlstore

import (
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// The shelf has edits that are not to be sent, and become problems if the reason turns out to be wrong:
// a withdrawn call that another copy of the store has sent, and a late patch behind a saved edit that a restore undoes.
const shelfSchema = `
CREATE TABLE IF NOT EXISTS shelf (
  number INTEGER NOT NULL, call INTEGER NOT NULL, behind INTEGER, -- the edit that has replaced it, unless it is withdrawn
  region TEXT NOT NULL, author TEXT NOT NULL, time_ms INTEGER NOT NULL, nonce INTEGER NOT NULL, edit BLOB NOT NULL
);`

var (
	withdrawnTooLate = &pb.Outcome{Rejection: &pb.Error{Code: wire.CodeSequenceReused, Message: "the edit was withdrawn, but another copy of this store may have saved it"}}
	overtakenInVain  = &pb.Outcome{Rejection: &pb.Error{Code: record.CodeAborted, Message: "it had given way to a later edit, which has failed after a restore"}}
)

func (t *tx) shelve(e *editRow, behind int64) {
	t.exec("INSERT INTO shelf VALUES (?, ?, nullif(?, 0), ?, ?, ?, ?, ?)", e.number, e.call, behind, e.Region, e.author, e.time.UnixMilli(), e.nonce, e.made().Edit)
}

// unshelve takes edits off the shelf.
func (t *tx) unshelve(where string, number int64) (edits []*editRow) {
	for r := range t.rows("SELECT number, call, region, author, time_ms, nonce, edit FROM shelf WHERE "+where+" ORDER BY rowid", number) {
		e := &editRow{
			number: r.ColumnInt64(0), call: r.ColumnInt64(1), Edit: Edit{r.ColumnText(2), new(pb.Edit)},
			author: r.ColumnText(3), time: time.UnixMilli(r.ColumnInt64(4)), nonce: r.unsigned(5),
		}
		if decode(r.ColumnRawBlob(6), e.Edit.Edit) == nil {
			edits = append(edits, e)
		}
	}
	if edits != nil {
		t.exec("DELETE FROM shelf WHERE "+where, number)
	}
	return edits
}

func (t *tx) clearShelf() {
	t.exec("DELETE FROM shelf WHERE iif(behind, behind NOT IN (SELECT number FROM edits), call NOT IN (SELECT call FROM vacated))")
}

// shelveWithdrawn leaves a stand-in for a call that another copy of the store may have. Its answer tells whether that one has sent it.
func (v *verdicts) shelveWithdrawn(rows []*editRow) {
	if len(rows) == 0 || rows[0].call > v.lastShared() || rows[0].Type == request.Type {
		return
	}
	v.standIn(rows)
	for _, e := range rows {
		if e.Op != opArrival {
			v.shelve(e, 0)
		}
	}
}

func (v *verdicts) unshelveWithdrawn(doubted map[int64]bool) {
	var calls []int64
	for r := range v.rows("SELECT DISTINCT call FROM shelf WHERE behind IS NULL ORDER BY call") {
		calls = append(calls, r.ColumnInt64(0))
	}
	for _, call := range slices.DeleteFunc(calls, func(call int64) bool { return !doubted[call] }) {
		for _, e := range v.unshelve("call = ?", call) {
			v.addProblem(e, withdrawnTooLate, true)
			if e.accumulates() { // a put may have taken over its sum
				v.removed[e.name()] = append(v.removed[e.name()], removal{editRow: e, parked: true})
			}
		}
	}
}

// shelveOvertaken reports whether one of these edits is saved and replaces a late patch.
func (t *tx) shelveOvertaken(l *lateRow, later []*editRow) bool {
	for _, e := range slices.Backward(later) {
		if e.saved && l.overtakenBy(e) {
			t.shelve(&editRow{Edit: l.Edit, author: l.author, time: l.time}, e.number)
			return true
		}
	}
	return false
}

// unshelveOvertaken is for an edit that leaves the queue unsaved. Each patch behind it becomes a call of its own.
func (v *verdicts) unshelveOvertaken(overtaker *editRow) {
	for _, e := range v.unshelve("behind = ?", overtaker.number) {
		w := v.newWriter("")
		w.author, w.now = e.author, e.time
		w.beginCall()
		w.insert(e)
		v.deleteEdit(e)
		v.addProblem(e, overtakenInVain, false)
	}
}
