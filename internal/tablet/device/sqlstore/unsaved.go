package sqlstore

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// ErrSent reports a call that cannot be withdrawn, because the server may have it.
var ErrSent = errors.New("the edits have been sent")

// Call is edits to one region that have no receipt yet.
type Call struct {
	Number int64
	Author string
	Time   time.Time
	Sent   bool
	Edits  []Edit
}

// Unsaved lists the calls without a receipt, oldest first.
func (s *Store) Unsaved() (calls []Call, err error) {
	err = s.read(func(t *tx) {
		for _, e := range t.edits(isUnanswered + " AND " + isMade) {
			if len(calls) == 0 || calls[len(calls)-1].Number != e.call {
				calls = append(calls, Call{Number: e.call, Author: e.author, Time: e.time, Sent: t.mayBeHeld(e) && !t.awaitsAuthor(e)})
			}
			last := &calls[len(calls)-1]
			edits := t.requestedEdits(e)
			if edits == nil {
				edits = []*editRow{e}
			}
			for _, each := range edits {
				last.Edits = append(last.Edits, each.made())
			}
		}
	})
	return calls, err
}

// mayBeHeld reports whether the cluster, or a backup, may have an edit from this store. It cannot have an unsent retry of a call that has only ever failed here.
func (t *tx) mayBeHeld(e *editRow) bool {
	const sent = "EXISTS (" + vacatedUploads + " AND NOT (v.call != edits.call AND " + failedFirst + "))"
	return !e.unsent() || t.repeatsRequest(e) || t.number("SELECT 1 FROM edits WHERE number = ? AND "+sent, e.number) == 1
}

// Withdraw takes back a call that has not been sent. Later calls that depend on it become problems.
// The engine must not be sealing edits meanwhile.
func (s *Store) Withdraw(call int64) error { return s.WithdrawWith(Ticket{}, call) }

// WithdrawWith is Withdraw with a ticket.
func (s *Store) WithdrawWith(ticket Ticket, call int64) error {
	return s.write(durable, func(t *tx) {
		t.keepTicket(ticket)
		rows := t.callRows(call)
		switch {
		case len(rows) == 0:
			t.fail(fmt.Errorf("call %d: %w", call, ErrNotFound))
		case t.awaitsAuthor(rows[0]) && t.wasNeverAnswered(rows[0]):
			t.withdrawUnanswered(rows)
		case t.awaitsAuthor(rows[0]):
			t.giveUpLost(rows)
		case t.mayBeHeld(rows[0]):
			t.fail(fmt.Errorf("call %d: %w", call, ErrSent))
		default:
			nonce := rows[0].nonce
			t.withdraw(rows)
			s.committed = func() { s.noteWithdrawn(nonce) }
		}
	})
}

func (t *tx) withdraw(rows []*editRow) {
	v := t.newVerdicts()
	v.shelveWithdrawn(rows)
	var left []device.RecordName
	for _, e := range rows {
		if home := in(e.name(), e.origin); e.origin != "" && t.shown(home).Exists() {
			left = append(left, home)
		}
		v.remove(e, false)
		v.withdrawRequest(e)
	}
	v.finish() // the calls that depend on it go too
	for _, home := range left {
		t.keepOldRow(home)
	}
}

// awaitsAuthor reports whether a restored cluster is known to lack an edit that only an absent user can offer it.
func (t *tx) awaitsAuthor(e *editRow) bool {
	const open = `SELECT 1 FROM uploads WHERE NOT retained AND (description ->> '$.Lost' IS NULL OR description ->> '$.Unoffered' IS NULL)
		AND number IN (SELECT ? UNION ALL SELECT upload FROM vacated WHERE number = ?)`
	if e.author == t.user || t.number(open, e.upload, e.number) == 1 {
		return false
	}
	// A retry that has never been sent is not lost. It waits only because a backup may hold its first attempt.
	if e.upload == 0 && t.number("SELECT 1 FROM vacated WHERE number = ? AND call = ?", e.number, e.call) == 0 {
		return false
	}
	idOf := t.lastingIDs()
	return idOf(e.author) != idOf(t.user) && t.mayBeHeld(e) && !e.saved && !t.repeatsRequest(e) && !slices.ContainsFunc(t.callRows(e.call), t.hasSealedDependent)
}

// hasSealedDependent reports whether a later edit counts on this one, and would be sent without it. That one has to be withdrawn first.
func (t *tx) hasSealedDependent(e *editRow) bool {
	const sealed = ofRecord + " AND number >= ? AND upload IS NOT NULL"
	return slices.ContainsFunc(t.editedIn(e.name()), func(region string) bool {
		if e.decides || e.createsByMerging() || e.Op == pb.Edit_MOVE {
			return t.number("SELECT 1 FROM edits WHERE "+sealed, in(e.name(), region), e.call+e.span) == 1
		}
		const nextPut = "number = (SELECT min(number) FROM edits CROSS JOIN edit_values USING (number) WHERE " + sealed + " AND asked IS NOT NULL)"
		return slices.ContainsFunc(t.edits(nextPut, in(e.name(), region), e.call+e.span), func(put *editRow) bool { return t.hasLeftFields(put, e) })
	})
}

// hasLeftFields reports whether a put has left fields to an earlier edit, and cannot take them over: it has lost its values as it settled.
func (t *tx) hasLeftFields(put, earlier *editRow) bool {
	return put.asked.GetOp() == pb.Edit_PATCH && slices.ContainsFunc(slices.Collect(maps.Keys(t.changes(earlier))), func(field string) bool { return !put.setsAnew(field) })
}

// wasNeverAnswered reports whether an edit was sent in the epochs that have ended, and had no receipt in any.
func (t *tx) wasNeverAnswered(e *editRow) bool {
	return e.heldIn == 0 && e.Type != request.Type && t.number("SELECT max(position) = 0 FROM sendings WHERE number = ?", e.number) == 1
}

// withdrawUnanswered is for such a call. It becomes a problem only if a later restore shows that it had been saved.
func (t *tx) withdrawUnanswered(rows []*editRow) {
	v := t.newVerdicts()
	for _, e := range rows {
		v.noteLeft(e, true)
		if e.Op != opArrival {
			v.shelve(e, 0)
		}
		v.remove(e, false)
	}
	v.finish()
}

// giveUpLost makes a problem of such a call, so that its values stay and nothing waits for it. Its upload will go with a Void in its place.
func (t *tx) giveUpLost(rows []*editRow) {
	v := t.newVerdicts()
	v.reject(rows, func(*editRow) *pb.Outcome {
		return &pb.Outcome{Rejection: &pb.Error{Code: record.CodeLostByRestore, Message: "a restore has lost this edit, and it was withdrawn before its author could offer it again"}}
	})
	v.finish()
}
