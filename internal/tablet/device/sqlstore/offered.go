package sqlstore

import (
	"cmp"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// A call that a restored cluster is offered again applies where it was saved, or is parked and goes to the office. It follows no record.
// The later calls that may depend on it go with it. "May have been saved" stays true through any later restore.

var behindParked = &pb.Error{Code: record.CodeOutcomeUnknown, Message: "an earlier call to one of its records could not be made again after a restore"}

// failsInDoubt reports whether a failed call is to be parked so. One that a rule or its token forbids keeps that reason, and the server lists it.
// A request has PostgreSQL to judge it, and the server keeps the conflicts of an upload without calls.
func (v *verdicts) failsInDoubt(rows []*editRow, f failedCall) bool {
	fails := func(codes ...string) bool {
		return slices.ContainsFunc(rows, func(e *editRow) bool { return slices.Contains(codes, f.outcome(e).Rejection.GetCode()) })
	}
	if len(rows) == 0 || rows[0].Type == request.Type || v.answered.Upload.Separate || fails(record.CodeRule, record.CodeForbidden, record.CodeErased) {
		return false
	}
	return fails(record.CodeOutcomeUnknown) || v.wasSaved(rows[0])
}

func (v *verdicts) parkOffered(rows []*editRow, f failedCall, known bool) {
	var outcomes []*pb.Outcome
	for _, e := range rows {
		if e.Op != opArrival {
			outcomes = append(outcomes, f.outcome(e))
		}
	}
	why := &pb.Error{Code: record.CodeOutcomeUnknown, Message: "it was saved, but a restore has lost it, and it cannot be made again: " + reasonOf(outcomes...)}
	if outcomes[0].Rejection.GetCode() == why.Code {
		why = outcomes[0].Rejection
	}
	if home := rows[0].origin; home != "" && home == outcomes[0].Conflict.GetMovedTo() && rows[0].hops != hopsOfArrivedMove {
		for _, e := range rows { // the restore has undone the move that it had followed
			v.dirty[e.name()], e.Region, e.Followed = true, home, nil
		}
	}
	// The server does not say which of a call's records it has lost sight of. It refuses the later calls to that one by itself.
	alone := !slices.ContainsFunc(rows, func(e *editRow) bool { return e.Type != rows[0].Type || e.Id != rows[0].Id })
	v.parkWithLater(rows, why, known, func(e *editRow) bool {
		return f.outcome(e).Conflict != nil || alone && f.outcome(e).Rejection.GetCode() == why.Code
	})
}

// parkWithLater parks a call and those behind it. missed tells its edits that have not found their records as they were.
func (v *verdicts) parkWithLater(rows []*editRow, why *pb.Error, known bool, missed func(*editRow) bool) {
	later := v.callsBehind(rows, missed)
	v.parkForOffice(rows, why, known)
	for _, rows := range later {
		v.standIn(rows)
		v.parkForOffice(rows, behindParked, false)
	}
}

// parkForOffice makes problems of a call. known says that the server has given it to the office.
func (v *verdicts) parkForOffice(rows []*editRow, why *pb.Error, known bool) {
	outcome := &pb.Outcome{Rejection: why, Listed: known || v.handIn(rows, why.Code)}
	v.reject(rows, func(*editRow) *pb.Outcome { return outcome })
}

// callsBehind returns, in order, the later calls to a type and id that a call has missed, or on which it or one of them decides, in any region.
// On their other ids it returns those with a put, which has left fields to them.
// It leaves out those that the cluster may be deciding. An upload of an ended epoch has waited for this one's answer.
func (v *verdicts) callsBehind(rows []*editRow, missed func(*editRow) bool) (later [][]*editRow) {
	const waiting = `SELECT call, type, id FROM edits WHERE ` + amongUndecided + ` AND call > ? AND ` + isMade + ` AND NOT ` + appliedElsewhere + `
		AND (upload IS NULL OR upload != ? AND upload IN (SELECT number FROM uploads WHERE retained = 0 AND ` + isOutlived + `)) ORDER BY number`
	ids := map[[2]string]bool{} // true if all calls go
	note := func(call []*editRow) {
		for _, e := range call {
			id := [2]string{e.Type, e.Id}
			ids[id] = ids[id] || e.decides || e.Op == pb.Edit_DELETE || e.call == rows[0].call && missed(e)
		}
	}
	goes := func(e *editRow) bool {
		all, touched := ids[[2]string{e.Type, e.Id}]
		return all || touched && e.asked != nil
	}
	note(rows)
	var last int64
	for r := range v.rows(waiting, rows[0].call, cmp.Or(v.answered.Upload, new(device.Upload)).ID) {
		if _, touched := ids[[2]string{r.ColumnText(1), r.ColumnText(2)}]; !touched || r.ColumnInt64(0) == last {
			continue
		}
		last = r.ColumnInt64(0)
		if call := v.callRows(last); slices.ContainsFunc(call, goes) {
			later = append(later, call)
			note(call)
		}
	}
	return later
}

// handInSaved is for calls that are about to be parked because of another copy of the store. The office is given those that an ended epoch
// has saved, since the other copy may lack them, or park them too.
func (v *verdicts) handInSaved(rows []*editRow, why *pb.Error) {
	for _, e := range rows {
		if e.number != e.call || e.Type == request.Type || !wire.InDoubt(why.GetCode()) || !v.wasSaved(e) {
			continue
		}
		if call := v.callRows(e.call); !slices.ContainsFunc(call, func(e *editRow) bool { return e.Op == opLost }) {
			v.handIn(call, why.Code)
		}
	}
}

// wasSaved reports whether an edit had a receipt in an epoch that has ended. Formats before 5 noted that only of its upload.
func (v *verdicts) wasSaved(e *editRow) bool {
	u := v.answered.Upload
	return u != nil && u.ID == e.upload && u.Reoffered || v.number("SELECT 1 FROM edits WHERE number = ? AND "+hasOldReceipt, e.number) == 1
}

// ParkMisplaced implements device.Store.
func (s *Store) ParkMisplaced() (parked bool, err error) {
	if err := s.read(func(t *tx) { parked = len(t.misplaced()) > 0 }); !parked || err != nil {
		return false, err
	}
	return true, s.writeSparing(lazy, func(t *tx) {
		v := t.newVerdicts()
		why := &pb.Error{Code: record.CodeOutcomeUnknown, Message: "since a restore its record is in another region"}
		for _, missed := range t.misplaced() {
			if rows := t.callRows(missed.call); len(rows) > 0 {
				v.standIn(rows)
				v.parkWithLater(rows, why, false, func(e *editRow) bool { return e.number == missed.number })
			}
		}
		v.finish()
	})
}

func (t *tx) misplaced() (edits []*editRow) {
	const waiting = "SELECT DISTINCT region, type, id FROM edits INDEXED BY edits_unanswered WHERE " + isUnanswered + " AND number <= ? AND author != ?"
	for _, name := range t.names(waiting, t.lastOfEnded(), t.user) {
		if len(t.copies(name)) > 0 || len(t.namesakes(name)) == 1 {
			continue
		}
		for _, p := range t.history(name).overlay(nil).placed {
			group, covered := t.overlayState.groups(p.table()).Covering(p.key)
			if !p.onRecord && p.Op != pb.Edit_PUT && p.SeenAt != 0 && covered && p.SeenIn < group.Epoch && (p.upload == 0 || t.hasOutlived(p.upload)) {
				edits = append(edits, p.editRow)
			}
		}
	}
	slices.SortFunc(edits, func(a, b *editRow) int { return cmp.Compare(a.number, b.number) })
	return edits
}

// lastOfEnded returns the last edit that was made in an earlier epoch.
func (t *tx) lastOfEnded() (last int64) {
	t.setting(endedSetting, &last)
	return last
}
