package sqlstore

import (
	"fmt"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// This file fails the calls that depend on a failed create, move or condition.

// blocked is a record whose edits after a number depend on a call that has failed.
type blocked struct {
	device.RecordName
	after  int64
	edit   int64 // the one that decides. Those whose authors saw it depend on it, wherever they are
	base   int64 // of that edit
	sent   bool  // also those in uploads, which have waited for this outcome since a restore
	stayed bool  // others are not known to have moved the record, so a move into its region brings another
	made   bool  // only those that were made for its region: the record never came, so one that leads there is another
	only   bool  // only those that would take the record away from another region
}

// block notes the names under which later calls may depend on an edit that has been removed.
func (v *verdicts) block(e *editRow, parked bool) {
	reoffered := v.answered.Upload != nil && v.answered.Upload.Reoffered
	left := v.number("SELECT max(upload) FROM vacated WHERE number = ? AND upload != ?", e.number, e.upload) // below 0 for its own stand-in
	sentBefore := e.origin != "" || reoffered || left > 0
	again := sentBefore || left != 0
	b := blocked{RecordName: e.name(), after: e.call + e.span - 1, edit: e.number, base: e.base, sent: e.saved || again && !parked, only: parked}
	b.stayed = e.origin == "" && (e.goesTo == e.MovedTo || e.goesTo == e.Region && !v.liesBeneathMove(e))
	v.failed[b.RecordName] = v.failed[b.RecordName] || !parked
	v.blocked = append(v.blocked, b)
	if e.goesTo != "" && (e.Op != pb.Edit_PUT || e.SeenPlace != nil) { // the record that a create would have merged with does not depend on it
		b.Region, b.made = e.goesTo, e.Op == pb.Edit_MOVE && e.heldIn == 0 && !sentBefore && !parked
		v.blocked = append(v.blocked, b)
	}
	if e.origin != "" && !parked { // it still stands for the region that it was made for. Only after a restore have the uploads there waited for it
		b.Region, b.sent = e.origin, reoffered
		v.blocked = append(v.blocked, b)
	}
}

// blockAgain is for a call that has come back out of turn. The one that it was behind may have failed meanwhile, as it could not follow the record.
func (v *verdicts) blockAgain(rows []*editRow) {
	for _, e := range rows {
		const meanwhile = `number IN (SELECT number FROM problems INDEXED BY problems_by_id WHERE region != ? AND type = ? AND id = ?) AND call < ? AND time_ms >= ? AND epoch = ?`
		leadsHere := map[string]bool{}
		for _, p := range v.problemsWhere(meanwhile, e.name(), e.call, e.time.UnixMilli(), v.answered.Epoch) {
			leadsHere[p.Edit.Region] = leadsHere[p.Edit.Region] || p.Outcome.Conflict.GetMovedTo() == e.Region
			if leadsHere[p.Edit.Region] && device.Failed(p.Outcome) && len(p.Edit.Require) > 0 {
				v.blocked = append(v.blocked, blocked{RecordName: e.name(), after: e.call - 1, stayed: true})
				v.reviewed[[2]string{e.Type, e.Id}] = knownToOffice(p.Outcome)
			}
		}
	}
}

// liesBeneathMove reports whether the author of a move into an edit's region may have seen the edit on its record.
func (t *tx) liesBeneathMove(e *editRow) bool {
	const moves = "SELECT base FROM edits INDEXED BY edits_going WHERE goes_to = ? AND type = ? AND id = ? AND op = ? AND number > ?"
	for r := range t.rows(moves, e.name(), int(pb.Edit_MOVE), e.number) {
		if t.mayHaveSeen(&editRow{base: r.ColumnInt64(0)}, e) {
			return true
		}
	}
	return false
}

// rejectDependents makes problems of the calls that edit a record whose creation, move or precondition has failed, and so on.
func (v *verdicts) rejectDependents() {
	const waiting = `type = ?2 AND id = ?3 AND number > ?4 AND ` + isMade + ` AND (NOT ?9 OR coalesce(origin, region) = ?1)
		AND (upload IS NULL AND position IS NULL OR ?5 AND EXISTS (SELECT 1 FROM uploads u WHERE u.number = upload AND NOT retained))`
	const saw = "(base = ?11 OR EXISTS (SELECT 1 FROM bases b, json_each(beneath) WHERE b.number = base AND value = ?10))"
	const dependents = `SELECT call FROM edits INDEXED BY edits_by_id WHERE region = ?1 AND NOT ?6 AND ` + waiting +
		` UNION SELECT call FROM edits INDEXED BY edits_going WHERE goes_to = ?1 AND region != ?1 AND (op != ?7 OR ?6 OR NOT ?8) AND ` + waiting +
		` UNION SELECT call FROM edits INDEXED BY edits_drafted WHERE base IS NOT NULL AND region != ?1 AND NOT ?6 AND ` + saw + ` AND ` + waiting + ` ORDER BY call`
	causes, searched := map[int64]device.RecordName{}, map[blocked]int64{}
	var calls []int64 // in order, so that the problems are too
	for v.err == nil {
		for _, b := range v.blocked {
			kind := b
			kind.after, kind.edit = 0, 0
			if after, found := searched[kind]; found && after <= b.after {
				continue
			}
			searched[kind] = b.after
			for r := range v.rows(dependents, b.RecordName, b.after, b.sent, b.only, int(pb.Edit_MOVE), b.stayed, b.made, b.edit, b.base) {
				call := r.ColumnInt64(0)
				if at, found := slices.BinarySearch(calls, call); !found {
					calls, causes[call] = slices.Insert(calls, at, call), b.RecordName
				}
			}
		}
		v.blocked = nil
		if len(calls) == 0 {
			v.saveStandIns()
			return
		}
		v.rejectDependent(v.callRows(calls[0]), causes[calls[0]], false)
		calls = calls[1:]
	}
}

// rejectDependent makes problems of a call. known says that the server has given it to the office.
func (v *verdicts) rejectDependent(rows []*editRow, cause device.RecordName, known bool) {
	why := &pb.Outcome{Rejection: &pb.Error{Code: record.CodeAborted, Message: fmt.Sprintf("it depends on an edit of %s/%s that did not apply", cause.Table, cause.ID)}}
	why.Listed = known || len(rows) > 0 && (v.reviewed[[2]string{cause.Type, cause.ID}] || v.wasSaved(rows[0])) && v.handIn(rows, "")
	for _, e := range rows {
		// It was still in a region that the record has left, and the later edits there were made on top of it.
		if e.Op != opArrival && e.Type == cause.Type && e.Id == cause.ID && e.Region != cause.Region && e.origin == "" {
			v.blocked = append(v.blocked, blocked{RecordName: e.name(), after: e.call + e.span - 1, stayed: true})
		}
	}
	v.standIn(rows)
	v.reject(rows, func(*editRow) *pb.Outcome { return why })
}
