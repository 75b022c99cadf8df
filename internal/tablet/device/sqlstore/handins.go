package sqlstore

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// knownToOffice reports whether the office has an edit's values, or is to be given them.
func knownToOffice(o *pb.Outcome) bool {
	return o.Listed || o.Rejection.GetListed() || o.Rejection.GetCode() == record.CodeErased || o.Conflict.GetId() != ""
}

// failedMove is why a record is not in the region that later edits name.
type failedMove struct {
	source string // where the record has stayed, or has been taken from by others
	number int64

	seenIn, seenAt uint64 // there
}

// sourceOf returns the region that leads to an edit's record. That is not its own if it was made behind a move that has failed.
func (v *verdicts) sourceOf(e *editRow) string {
	if m, found := v.unmoved[e.name()]; found && m.number < e.number && e.origin == "" {
		return m.source
	}
	return e.Region
}

// withSource returns an edit with the region that its record must have come from, so that no review gives it to another with that id.
func (v *verdicts) withSource(e *editRow, edit *pb.Edit) *pb.Edit {
	if source := v.sourceOf(e); source != e.Region {
		edit = proto.CloneOf(edit)
		edit.SeenIn, edit.SeenAt = v.unmoved[e.name()].seenIn, v.unmoved[e.name()].seenAt
		edit.Followed = &pb.Followed{Origin: source} // without From, the leader checks the whole trail
	}
	return edit
}

// takesAway reports whether an edit is a move or a delete, also once it is void.
func (e *editRow) takesAway() bool {
	return e.MovedTo != "" || e.Op == pb.Edit_DELETE || e.Op == opLost && e.SeenHash != nil
}

// noteUnmoved is for each edit that fails, in order.
func (v *verdicts) noteUnmoved(e *editRow) {
	move := failedMove{source: e.Region, seenIn: e.SeenIn, seenAt: e.SeenAt}
	if v.sourceOf(e) != e.Region && e.takesAway() { // later edits there mean a new record
		move = v.unmoved[e.name()]
		delete(v.unmoved, e.name())
	}
	if e.MovedTo != "" {
		move.number = e.number
		v.unmoved[in(e.name(), e.MovedTo)] = move
	}
}

// regionFor returns where the office is to list a call. If all of its edits are withSource of one region, it makes them edits of that one.
func regionFor(edits []*pb.Edit, named string) string {
	source := ""
	for _, e := range edits {
		source = cmp.Or(source, e.Followed.GetOrigin())
		if source == "" || !proto.Equal(e.Followed, &pb.Followed{Origin: source}) || len(e.Escrow) > 0 { // which opens only in its own
			return named
		}
	}
	for _, e := range edits {
		e.Followed = nil
	}
	return cmp.Or(source, named)
}

// handIn keeps a call that is about to become a problem for the office, and reports whether it could. See device/handins.go.
// doubt is the code that says why it may have applied, if it may.
func (v *verdicts) handIn(rows []*editRow, doubt string) bool {
	first, h := rows[0], v.handInOf(rows)
	h.List.Calls[0].Reason = doubt
	for i, e := range slices.DeleteFunc(slices.Clone(rows), func(e *editRow) bool { return e.Op < 0 }) {
		h.List.Edits[i] = v.withSource(e, e.Edit.Edit)
	}
	h.Region = regionFor(h.List.Edits, h.Region)
	if doubt == wire.CodeSequenceReused {
		h.Region = cmp.Or(unfollow(h.List.Edits), h.Region)
	}
	if first.hops == hopsOfArrivedMove { // the office is given the move that the app made
		move := proto.CloneOf(first.Edit.Edit)
		move.Op, move.MovedTo, move.Followed = pb.Edit_MOVE, first.Region, nil
		h.Region, h.List.Edits = first.origin, []*pb.Edit{move}
	}
	return v.keepHandIn(h, false)
}

// handInOf returns a call as it is sent. That is its drafts, since a whole put would undo what others have changed.
func (v *verdicts) handInOf(rows []*editRow) device.HandIn {
	first := rows[0]
	v.nameEdit(first)
	list := &pb.EditList{Calls: []*pb.Call{{HandedIn: true, Id: first.nonce, TimeMs: first.time.UnixMilli()}}}
	for _, e := range rows {
		if e.Op >= 0 {
			list.Edits = append(list.Edits, e.Edit.Edit)
			list.Calls[0].Edits++
		}
	}
	return device.HandIn{ChainID: device.ChainID{Author: first.author, Region: first.Region}, Call: first.call, List: list}
}

func (t *tx) keepHandIn(h device.HandIn, listed bool) bool {
	if len(h.List.Edits) == 0 || h.Author == "" || h.Author == Undecided || proto.Size(h.List) > wire.MaxUploadSize {
		return false
	}
	t.exec("INSERT OR IGNORE INTO hand_ins (call, call_id, author, region, retained, edits) VALUES (?, ?, ?, ?, ?, ?)",
		h.Call, h.List.Calls[0].Id, h.Author, h.Region, listed, h.List)
	return true
}

// retainListed keeps for a restore those of the failed calls that the server has given to the office.
func (v *verdicts) retainListed(rows []*editRow, outcome func(*editRow) *pb.Outcome) {
	for len(rows) > 0 {
		var outcomes []*pb.Outcome
		for len(outcomes) < len(rows) && rows[len(outcomes)].call == rows[0].call {
			outcomes = append(outcomes, outcome(rows[len(outcomes)]))
		}
		if slices.ContainsFunc(outcomes, knownToOffice) {
			h := v.handInOf(rows[:len(outcomes)])
			h.List.Calls[0].Reason = reasonOf(outcomes...)
			v.keepHandIn(h, true)
		}
		rows = rows[len(outcomes):]
	}
}

// listedByServer reports whether a call that starts at this edit has failed for good, by the server's word and not only the store's.
func (t *tx) listedByServer(call int64) bool {
	list := t.handInList(call)
	return len(list.Calls) > 0 && list.Calls[0].Reason != "" && !wire.InDoubt(list.Calls[0].Reason)
}

func (t *tx) handInList(call int64) *pb.EditList {
	list := new(pb.EditList)
	for r := range t.rows("SELECT edits FROM hand_ins WHERE call = ?", call) {
		r.message(0, list)
	}
	return list
}

// reasonOf returns the code that a call has failed with, or "" if it only depends on another.
func reasonOf(outcomes ...*pb.Outcome) string {
	for _, o := range outcomes {
		if code := cmp.Or(o.Rejection.GetCode(), o.Conflict.GetCode()); code != record.CodeAborted {
			return code
		}
	}
	return ""
}

// handInAgain is for a new epoch, whose list may lack any call.
func (t *tx) handInAgain() {
	t.exec("UPDATE hand_ins SET retained = 0, device_ms = NULL, server_ms = NULL WHERE retained = 1")
	t.handInProblems(func(call []Problem) bool {
		return slices.ContainsFunc(call, Problem.listed) && !t.hasVerdict(call[0].Call) &&
			t.number("SELECT 1 FROM failed_drafts WHERE number = ?", call[0].Number) == 1
	})
}

// doubtHandIns is for calls that a restore has brought back, or let another copy of the store save. The office is not given one that
// has applied, until the next restore. It is given one that only may have, unless the other copy has it without any restore, and so sees to it.
func (v *verdicts) doubtHandIns(calls map[int64]bool, parked int) {
	for _, call := range slices.Sorted(maps.Keys(calls)) {
		switch {
		case !calls[call]:
		case parked == parkedPlainly:
			v.exec("UPDATE hand_ins SET retained = 1 WHERE call = ?", call)
		case v.answered.Upload == nil || !v.answered.Upload.Outlived():
			if !v.parkedForOffice(call) {
				v.exec("DELETE FROM hand_ins WHERE call = ?", call)
			}
		default:
			if list := v.handInList(call); len(list.Calls) > 0 {
				list.Calls[0].Reason = wire.CodeSequenceReused
				origin := unfollow(list.Edits)
				v.exec("UPDATE hand_ins SET edits = ?, region = coalesce(nullif(?, ''), region) WHERE call = ?", list, origin, call)
			}
		}
	}
}

// parkedForOffice reports whether a call's problems say that the office has it. The other copy may have seen it fail, and listed nothing.
func (t *tx) parkedForOffice(call int64) bool {
	list := t.handInList(call)
	return len(list.Calls) > 0 && list.Calls[0].Reason == record.CodeOutcomeUnknown
}

// unfollow takes a call back to the region that it was made for, and returns that, or "" if it has not followed its records from one.
// The office lists a call once in each region, and a copy of the store that has not followed them hands it in there.
func unfollow(edits []*pb.Edit) string {
	if len(edits) == 0 {
		return ""
	}
	origin := edits[0].Followed.GetOrigin()
	if origin == "" || slices.ContainsFunc(edits, func(e *pb.Edit) bool { return e.Followed.GetOrigin() != origin || len(e.Escrow) > 0 }) {
		return ""
	}
	for i, e := range edits {
		edits[i] = proto.CloneOf(e)
		edits[i].Followed = nil
	}
	return origin
}

// EndHandIn implements device.Store.
func (s *Store) EndHandIn(h device.HandIn, listed bool) error {
	return s.write(lazy, func(t *tx) {
		if h.Problems == nil && listed {
			t.exec("UPDATE hand_ins SET retained = 1 WHERE call = ?", h.Call)
		} else if h.Problems == nil {
			t.noteUnlisted(h.Call)
		}
		for _, number := range h.Problems {
			outcome := takenForErase
			if code := h.List.Calls[0].Reason; wire.InDoubt(code) { // its user and a restored cluster must still learn that
				outcome = &pb.Outcome{Rejection: &pb.Error{Code: code, Message: "the edit may have been saved, and the office has it for review"}, Listed: true}
			}
			for r := range t.rows("UPDATE problems SET parked = 1, outcome = ?, epoch = ? WHERE number = ? RETURNING region, type", outcome, t.epoch(), number) {
				t.touch(r.table(0))
			}
		}
	})
}

// noteUnlisted is for a call that the office has had no room for. Its problems are the only copy, so an erase has to hand them in.
func (t *tx) noteUnlisted(call int64) {
	t.exec("DELETE FROM hand_ins WHERE call = ?", call)
	t.exec("UPDATE problems SET epoch = 0 WHERE call = ?", call)
}
