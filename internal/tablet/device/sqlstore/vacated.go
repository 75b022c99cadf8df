package sqlstore

import (
	"cmp"
	"maps"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// The table "vacated" remembers the edits that have left an upload which some backup, or another copy of the store, may hold them in. See device/turns.go.

const (
	// failedFirst is true of a row v whose call only another copy of the store can have saved in its upload u.
	failedFirst    = "v.call IN (SELECT value FROM json_each(u.description, '$.FailedFirst'))"
	vacatedUploads = "SELECT v.upload FROM vacated v CROSS JOIN uploads u ON u.number = v.upload WHERE v.number = edits.number"
	// appliedElsewhere is true of an edit that the cluster holds from an upload that it has vacated. A restore ends that.
	appliedElsewhere = "EXISTS (" + vacatedUploads + " AND applied AND retained)"
	// mayHaveAppliedIn is an upload that an edit has vacated, until it is known whether the edit has applied there.
	mayHaveAppliedIn = "(" + vacatedUploads + " AND NOT retained)"
	// isOutlived is device.Upload.Outlived for a row of "uploads".
	isOutlived = "(description ->> '$.Reoffered' OR description ->> '$.Unanswered')"
	// inUpload selects the edits that stand or fall with an upload.
	inUpload = "upload = ? AND NOT " + appliedElsewhere
)

// Restoring implements device.Store.
func (s *Store) Restoring(outlived bool) (restoring device.Restoring, err error) {
	err = s.read(func(t *tx) {
		restoring.StandIns = t.uploads("retained = 0 AND " + isUnnumbered)
		restoring.Expired = t.dueExpired()
		restoring.Kept = record.Sequence(t.number("SELECT min(upload) FROM vacated WHERE upload > 0"))
		const displaced = "SELECT 1 FROM edits INDEXED BY edits_unanswered WHERE position IS NULL AND number IN (SELECT number FROM vacated)"
		if outlived || restoring.Kept != 0 && t.number(displaced) == 1 {
			restoring.Turns = t.turns()
		}
	})
	return restoring, err
}

func (t *tx) turns() (turns []device.Turn) {
	const query = `SELECT region, type, id, goes_to, call, upload, EXISTS (` + vacatedUploads + `), ` + mayHaveAppliedIn + `, author, origin FROM edits
		WHERE number IN (SELECT number FROM edits INDEXED BY edits_unanswered WHERE position IS NULL
			UNION SELECT e.number FROM uploads u CROSS JOIN edits e ON e.upload = u.number WHERE retained = 0
			UNION SELECT v.number FROM uploads u CROSS JOIN vacated v ON v.upload = u.number WHERE retained = 0)
		AND op >= 0 AND NOT ` + appliedElsewhere + " ORDER BY number"
	for r := range t.rows(query) {
		if n, call := len(turns), r.ColumnInt64(4); n == 0 || turns[n-1].Call != call {
			turns = append(turns, device.Turn{
				Call: call, Author: r.ColumnText(8), Origin: r.ColumnText(9),
				Upload: record.Sequence(r.unsigned(5)), Displaced: r.ColumnBool(6), Awaits: record.Sequence(r.unsigned(7)),
			})
		}
		turn, name := &turns[len(turns)-1], r.name(0)
		turn.Records = append(append(turn.Records, name), t.recordsOfRequest(name)...)
		if name.Type == request.Type { // as in orderRequest, an author's requests all share a record
			turn.Records = append(turn.Records, device.RecordName{Table: name.Table, ID: turn.Author})
		}
		if !r.null(3) {
			name.Region = r.ColumnText(3)
			turn.Records = append(turn.Records, name)
		}
	}
	turns = append(turns, t.refusedTurns()...)
	slices.SortFunc(turns, func(a, b device.Turn) int { return cmp.Compare(a.Call, b.Call) })
	return turns
}

// refusedTurns returns the absent users' saved calls that went to the office after an earlier restore, while this one's list may lack them.
// The operator may have the later calls listed too, and a review goes by the order of the list.
func (t *tx) refusedTurns() (turns []device.Turn) {
	const query = `SELECT h.call, author, region, upload FROM hand_ins h CROSS JOIN vacated v ON v.number = h.call CROSS JOIN uploads u ON u.number = upload
		WHERE h.retained = 0 AND u.retained = 0 AND author != ? AND NOT ` + failedFirst
	for r := range t.rows(query, t.user) {
		turn := device.Turn{Call: r.ColumnInt64(0), Author: r.ColumnText(1), Displaced: true, Awaits: record.Sequence(r.unsigned(3))}
		if list := t.handInList(turn.Call); len(list.Calls) > 0 && list.Calls[0].Reason == record.CodeRule {
			for _, e := range list.Edits {
				turn.Records = append(turn.Records, Edit{r.ColumnText(2), e}.name())
			}
			turns = append(turns, turn)
		}
	}
	return turns
}

// noteVacated is for an edit that is about to leave its upload.
func (t *tx) noteVacated(e *editRow) { t.noteLeft(e, false) }

func (t *tx) noteLeft(e *editRow, failed bool) {
	if e.upload != 0 && e.Op != opArrival && t.hasOutlived(e.upload) {
		t.exec("INSERT OR IGNORE INTO vacated (number, upload, call, held_in, failed) VALUES (?, ?, ?, ?, ?)", e.number, e.upload, e.call, e.heldIn, failed)
	}
}

// hasOutlived is device.Upload.Outlived for a stored upload. It reads the description, which lists every edit, only once.
func (t *tx) hasOutlived(upload record.Sequence) bool {
	outlived, known := t.outlived[upload]
	if !known {
		outlived = t.number("SELECT 1 FROM uploads WHERE number = ? AND "+isOutlived, upload) == 1
		t.outlived[upload] = outlived
	}
	return outlived
}

// vacateFailed is for the retained uploads when an epoch ends. A call that failed in an upload's first receipt, or followed its record
// from there, has applied there in no backup. But another copy of the store may send it to the restored cluster in that upload, and succeed.
func (t *tx) vacateFailed(uploads []*device.Upload) {
	// The call of an edit that has failed is not known any more, so each counts as its own. That of a problem is its first edit's.
	const left = `SELECT named.value, coalesce(e.call, named.value), e.call IS NULL FROM json_each(?2) named LEFT JOIN edits e ON e.number = named.value WHERE e.upload IS NOT ?1`
	for _, u := range uploads {
		// Once a copy has saved a call, a backup or a total may have it.
		saved := map[int64]bool{}
		for r := range t.rows("SELECT call FROM vacated WHERE upload = ? AND applied", u.ID) {
			saved[r.ColumnInt64(0)] = true
		}
		u.FailedFirst = slices.DeleteFunc(u.FailedFirst, func(call int64) bool { return saved[call] })
		if u.Outlived() || len(u.Edits) == 0 {
			continue
		}
		u.FailedFirst = nil // a retry may have asked before
		for r := range t.rows(left, u.ID, asJSON{u.Edits}) {
			t.exec("REPLACE INTO vacated (number, upload, call, failed) VALUES (?, ?, ?, ?)", r.ColumnInt64(0), u.ID, r.ColumnInt64(1), r.ColumnBool(2))
			u.FailedFirst = append(u.FailedFirst, r.ColumnInt64(1))
		}
	}
}

// vacateCall takes a call out of its upload, and queues it again.
func (v *verdicts) vacateCall(call int64) {
	rows := v.callRows(call)
	if len(rows) > 0 && rows[0].saved {
		rows = v.lose(rows)
	}
	for _, e := range rows {
		v.vacate(e)
	}
}

// sealedEdits returns what a sealed upload is to be sent with.
func (t *tx) sealedEdits(u *device.Upload) (rows []*editRow) {
	rows = t.edits(inUpload+" AND op >= 0", u.ID)
	for r := range t.rows("SELECT number, call, failed FROM vacated WHERE upload = ?", u.ID) {
		void := device.Void()
		if r.ColumnBool(2) {
			void = device.FinalVoid()
		}
		rows = append(rows, &editRow{number: r.ColumnInt64(0), call: r.ColumnInt64(1), Edit: Edit{Edit: void}})
	}
	slices.SortFunc(rows, func(a, b *editRow) int { return cmp.Compare(a.number, b.number) })
	return rows
}

// tellSeenTotals leaves what its writer saw in an add or an append only if it is offered again, since an import may have counted it by now.
func (t *tx) tellSeenTotals(e *editRow, u *device.Upload) {
	if !e.accumulates() {
		return
	}
	again := u.Outlived() || t.number("SELECT 1 FROM edits WHERE number = ? AND EXISTS ("+vacatedUploads+" AND NOT "+failedFirst+")", e.number) == 1
	for _, f := range e.Fields {
		if again {
			f.Seen = new(f.GetSeen())
		} else {
			f.Seen = nil
		}
	}
}

// settleVacated learns from an upload's answer whether the calls that have vacated it have applied there.
func (v *verdicts) settleVacated(a *device.Answer) {
	u, calls, inherited, applied := a.Upload, map[int64]int64{}, map[int64]bool{}, map[int64]bool{}
	released := a.Receipt.GetError() != nil
	for r := range v.rows("SELECT number, call, inherited, applied FROM vacated WHERE upload = ? AND (? OR NOT mixed)", u.ID, a.Parked) {
		call := r.ColumnInt64(1)
		calls[r.ColumnInt64(0)], inherited[call] = call, r.ColumnBool(2)
		// A receipt that has been released is one that the store has had.
		applied[call] = a.Refusal == nil && !a.Surrendered && (!released || r.ColumnBool(3) || !slices.Contains(u.FailedFirst, call))
	}
	if len(calls) == 0 {
		return
	}
	if a.Parked {
		v.parkVacated(calls, a.Refusal)
	} else if disputed := v.voidedOtherwise(a); len(disputed) > 0 {
		v.parkVacated(disputed, device.SentByCopy(wire.CodeSequenceReused))
	}
	for o := range wire.EachOutcome(a.Receipt.GetOutcomes()) {
		if int(o.Edit) < len(u.Edits) && device.Failed(o) {
			applied[calls[u.Edits[o.Edit]]] = false
		}
		if int(o.Edit) < len(u.Edits) && (device.Failed(o) || losesPart(o.Conflict)) {
			delete(applied, lostParts+u.Edits[o.Edit])
		}
	}
	for _, call := range slices.Sorted(maps.Keys(inherited)) {
		if inherited[call] && applied[call] {
			v.exec("DELETE FROM vacated WHERE call = ? AND upload = ?", call, u.ID)
			if rows := v.callRows(call); len(rows) > 0 && rows[0].Op != pb.Edit_MOVE { // of a move of format 1, the upload had only the copy
				v.park(rows, &pb.Error{Code: record.CodeOutcomeUnknown, Message: "the restored backup may hold the edit from before its record moved"})
			}
			applied[call] = false
		}
	}
	for number, call := range calls {
		v.exec("UPDATE vacated SET applied = ? WHERE number = ? AND upload = ?", applied[call], number, u.ID)
		if !slices.Contains(u.Edits, number) { // it is of a retry, whose first edit names its call
			applied[number] = applied[call]
		}
	}
	for call, did := range applied {
		switch rows := v.callRows(call); {
		case len(rows) == 0 || rows[0].call != call:
		case did:
			v.settleElsewhere(rows, a)
		case rows[0].saved && rows[0].upload == 0 && v.number("SELECT 1 FROM edits WHERE number = ? AND "+appliedElsewhere, rows[0].number) == 0:
			v.lose(rows) // it had applied here in the last history
		}
	}
	v.correctProblems(applied, parkedPlainly)
	v.parkMixed(u.ID)
	if u.StandIn && !u.Outlived() { // vacateFailed notes them again if need be, and meanwhile receipts can be released
		v.exec("DELETE FROM vacated WHERE upload = ? AND failed", u.ID)
	}
}

// voidedOtherwise returns the calls, by edit, for which another copy of the store has sent the other kind of Void, or that it has been told to take elsewhere.
// That copy sees to them.
func (t *tx) voidedOtherwise(a *device.Answer) map[int64]int64 {
	calls := map[int64]int64{}
	for o := range wire.EachOutcome(a.Receipt.GetOutcomes()) {
		own := "NOT failed"
		switch code := o.Rejection.GetCode(); {
		case int(o.Edit) >= len(a.Upload.Edits):
			continue
		case code == record.CodeInvalid:
			own = "failed AND call IN (SELECT call FROM hand_ins)"
		case o.Conflict.GetCode() == record.ConflictMoved && !knownToOffice(o) && t.listedByServer(a.Upload.Edits[o.Edit]):
			own = "failed AND upload = (SELECT max(upload) FROM vacated WHERE number = ?1)"
		case device.Failed(o) && knownToOffice(o): // this store took it further
			own = "NOT EXISTS (SELECT 1 FROM edits WHERE number = ?1) AND upload < (SELECT max(upload) FROM vacated WHERE number = ?1)"
		case code != record.CodeGivenUp:
			continue
		}
		for r := range t.rows("SELECT number, call FROM vacated WHERE number = ? AND upload = ? AND "+own, a.Upload.Edits[o.Edit], a.Upload.ID) {
			calls[r.ColumnInt64(0)] = r.ColumnInt64(1)
		}
	}
	return calls
}

// parkVacated is for the calls, by edit, that have left an upload whose number another copy of the store has taken. Its upload may have them.
func (v *verdicts) parkVacated(calls map[int64]int64, why *pb.Error) {
	doubted := map[int64]bool{}
	fresh := map[int64]bool{} // only a copy that was made while the store was open can have saved these there
	for number, call := range calls {
		doubted[number], doubted[call] = true, true                                                                // a retry's first edit names its call
		notOwn := why.GetCode() == wire.CodeSequenceReused || slices.Contains(v.answered.Upload.FailedFirst, call) // a released upload may be this store's
		fresh[number] = v.answered.Parked && call > v.lastShared() && notOwn
	}
	v.correctProblems(doubted, parkedInDoubt)
	for _, call := range slices.Sorted(maps.Keys(doubted)) {
		if rows := v.callRows(call); fresh[call] && len(rows) > 0 && !rows[0].saved {
			v.vacateCall(call) // any upload that it is in has waited for this answer, and would not for the claim's
			v.suspect([]int64{call})
		} else {
			v.park(rows, why)
		}
	}
}

// settleElsewhere marks a call as saved. It stays in view until the copy holds it, and is kept for the next restore.
func (v *verdicts) settleElsewhere(rows []*editRow, a *device.Answer) {
	for _, e := range rows {
		var position uint64 // the receipt says nothing of a region that the call has since followed its record to
		if e.Op == opArrival {
			position = a.Receipt.TargetPosition
		} else if e.Region == a.Upload.Region {
			position = a.Receipt.Position
		}
		v.dirty[e.name()] = true
		v.acknowledgeElsewhere(e, a.Epoch, position)
	}
}

// correctProblems parks the problems of calls that failed, and that a restore has brought back or let another copy of the store save.
func (v *verdicts) correctProblems(applied map[int64]bool, parked int) {
	v.doubtHandIns(applied, parked)
	defer v.unshelveWithdrawn(applied)
	for _, p := range v.problems() {
		if applied[p.Call] && p.Outcome.Rejection.GetCode() != record.CodeOutcomeUnknown && device.Failed(p.Outcome) && !v.refusedByPostgres(p.Call) {
			why := &pb.Outcome{Rejection: &pb.Error{Code: wire.CodeSequenceReused, Message: "the edit failed after a restore, but the backup that was restored next holds it"}}
			if u := v.answered.Upload; v.answered.Parked || u != nil && slices.Contains(u.FailedFirst, p.Call) {
				why.Rejection.Message = "the edit failed, but another copy of this store may have saved it"
			}
			v.exec("UPDATE problems SET parked = iif(parked, parked, ?), outcome = ? WHERE number = ?", parked, why, p.Number)
			v.touch(record.Table{Region: p.Edit.Region, Type: p.Edit.Type})
		}
	}
}
