package sqlstore

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// verdicts takes edits out of the queue within one transaction: as saved, as problems, or to follow their records.
type verdicts struct {
	*tx
	answered *device.Answer               // the one being stored
	dirty    map[device.RecordName]bool   // true if an edit of the record has been taken back
	told     map[device.RecordName]string // where that answer says that records have gone
	blocked  []blocked
	failed   map[device.RecordName]bool // a call that decides on them has failed
	reviewed map[[2]string]bool         // by type and id: the office has such a call, and so is to have those that depend on it
	removed  map[device.RecordName][]removal
	wished   map[device.RecordName]wishes
	sums     map[[2]string]*sumsSoFar         // by type and id
	unmoved  map[device.RecordName]failedMove // by the name in the target
	callIDs  map[int64]uint64                 // see unnamed.go
	standIns []*device.Upload                 // not stored yet
}

func (t *tx) newVerdicts() *verdicts {
	return &verdicts{
		tx: t, answered: new(device.Answer), callIDs: map[int64]uint64{}, sums: map[[2]string]*sumsSoFar{},
		dirty: map[device.RecordName]bool{}, failed: map[device.RecordName]bool{}, reviewed: map[[2]string]bool{},
		removed: map[device.RecordName][]removal{}, wished: map[device.RecordName]wishes{}, unmoved: map[device.RecordName]failedMove{},
	}
}

func (v *verdicts) answer(a *device.Answer) {
	v.answered, v.told = a, map[device.RecordName]string{}
	u := a.Upload
	if u.FormerHolder != "" && a.Refusal != nil {
		v.parkDisinherited(u)
	}
	v.settleVacated(a)
	switch {
	case a.Parked:
		v.park(v.edits(inUpload, u.ID), a.Refusal)
	case u.Claim && a.Refusal.GetCode() == wire.CodeSequenceReused:
		v.parkFreshDependents(u.Covers.Last, a.Refusal)
	case a.Refusal != nil:
		listed := map[int64]bool{}
		for o := range wire.EachOutcome(a.Receipt.GetOutcomes()) {
			if int(o.Edit) < len(u.Edits) {
				listed[u.Edits[o.Edit]] = o.Listed
			}
		}
		v.reject(v.edits(inUpload, u.ID), func(e *editRow) *pb.Outcome { return &pb.Outcome{Rejection: a.Refusal, Listed: listed[e.number]} })
	default:
		v.report(u, a.Receipt.Outcomes)
		v.handedIn(a)
		v.reportBlind(u, a.Receipt.Outcomes)
		for _, name := range v.acknowledge(a) {
			if !v.dirty[name] {
				v.dirty[name] = false
			}
		}
	}
	refused := u.Refused && a.Refusal != nil && !a.Parked
	if refused {
		for _, e := range v.edits("upload = ?", u.ID) { // these have applied in another upload, and this one is never sent again
			v.vacate(e)
		}
	}
	if a.Retain || refused {
		v.exec("UPDATE uploads SET retained = 1 WHERE number = ?", u.ID)
		if u.Lost { // the next backup may hold it
			v.exec("UPDATE uploads SET description = json_remove(description, '$.Lost') WHERE number = ?", u.ID)
		}
	} else {
		v.dropUpload(u.ID)
	}
}

// report stores an upload's outcomes as problems, and takes out of the upload whatever did not apply, so that no restore brings it back.
func (v *verdicts) report(u *device.Upload, outcomes []*pb.Outcome) {
	if len(outcomes) == 0 {
		return
	}
	told := v.loadReported(u.ID)
	// A call that has vacated the upload is not sent again if the office has it from there.
	const decided = `number = ?1 AND (upload = ?2 OR EXISTS (SELECT 1 FROM vacated v WHERE v.number = ?1 AND v.upload = ?2
		AND (applied OR ?3 AND edits.upload IS NULL AND ` + isUnanswered + ")))"
	var failed failedCall
	for o := range wire.EachOutcome(outcomes) {
		if int(o.Edit) >= len(u.Edits) {
			v.fail(fmt.Errorf("the receipt of upload %d names edit %d of %d", u.ID, o.Edit, len(u.Edits)))
			return
		}
		for _, e := range v.edits(decided, u.Edits[o.Edit], u.ID, device.Failed(o) && knownToOffice(o)) {
			if e.call != failed.call {
				v.takeBack(failed)
				failed = failedCall{e.call, map[int64]*pb.Outcome{}}
			}
			if device.Failed(o) {
				failed.outcomes[e.number] = o
				if e.Op == opLost {
					failed.outcomes[e.number] = voided
				}
				continue
			}
			wire.RecallValues(o.Conflict, e.Edit.Edit)
			if told.add(o, v.answered.Epoch) {
				v.addProblem(e, o, false)
				v.noteLostPart(e, u, o.Conflict)
			}
			v.dropLost(e, o.Conflict)
			v.keepOverwritten(e, o.Conflict)
		}
	}
	v.takeBack(failed)
	v.saveReported(u.ID, told)
}

// failedCall gathers the outcomes of a call's edits that did not apply, by number.
type failedCall struct {
	call     int64
	outcomes map[int64]*pb.Outcome
}

func (f failedCall) outcome(e *editRow) *pb.Outcome {
	return cmp.Or(f.outcomes[e.number], &pb.Outcome{Rejection: &pb.Error{Code: record.CodeAborted}})
}

// vacatedByCopy tells the edits whose outcome is that of a Void, which another copy of the store has sent to a restored cluster in their place.
func (v *verdicts) vacatedByCopy(f failedCall) func(*editRow) bool {
	return func(e *editRow) bool {
		code := f.outcome(e).Rejection.GetCode()
		return code == record.CodeGivenUp || v.answered.Epoch > 1 && code == record.CodeInvalid && record.Validate(e.Edit.Edit) == nil
	}
}

func (v *verdicts) takeBack(f failedCall) {
	if len(f.outcomes) == 0 {
		return
	}
	rows := v.callRows(f.call)
	target, known := destination(rows, f.outcome), slices.ContainsFunc(rows, func(e *editRow) bool { return knownToOffice(f.outcome(e)) })
	// The server lets nothing depend on a call whose record has moved, since only the store knows whether that call follows it.
	switch at := slices.IndexFunc(rows, func(e *editRow) bool { return v.failed[e.name()] }); {
	case slices.ContainsFunc(rows, v.vacatedByCopy(f)):
		for _, e := range rows {
			v.noteVacated(e)
		}
		v.park(rows, &pb.Error{Code: wire.CodeSequenceReused, Message: "another copy of this store has taken the edit out of its upload, and may have saved it since"})
	case slices.ContainsFunc(rows, func(e *editRow) bool { return f.outcome(e).Rejection.GetCode() == record.CodeOutOfTurn }):
		v.putBack(rows)
	case v.failsInDoubt(rows, f):
		v.parkOffered(rows, f, known)
	case slices.ContainsFunc(rows, func(e *editRow) bool { return f.outcome(e).Rejection.GetCode() == record.CodeRepeated }):
		v.rejectRepeated(rows, f.outcome)
	case target == "" && (at < 0 || f.outcome(rows[at]).Conflict.GetCode() != record.ConflictDeleted):
		stranded := !known && slices.ContainsFunc(rows, func(e *editRow) bool { return f.outcome(e).Conflict.GetCode() == record.ConflictMoved })
		if to := f.outcome(rows[0]).Conflict.GetMovedTo(); stranded && to != "" { // another copy of the store may follow the record
			v.standInAt(rows[0], to)
		}
		// The server lists a call whose sender it cannot tell where to follow. So this receipt was first given to a token that could, perhaps another copy's.
		untold := func(e *editRow) bool {
			c := f.outcome(e).Conflict
			return c.GetCode() == record.ConflictMoved && c.MovedTo == ""
		}
		doubt := ""
		if slices.ContainsFunc(rows, untold) {
			doubt = wire.CodeSequenceReused // as for a parked call
		}
		if stranded && v.handIn(rows, doubt) {
			for _, o := range f.outcomes {
				o.Listed = true
			}
		}
		v.reject(rows, f.outcome)
	case at >= 0:
		if target != "" {
			v.standInAt(rows[0], target)
		}
		v.rejectDependent(rows, rows[at].name(), known)
	default:
		v.requeue(rows, target, f.outcome)
	}
}

// dropLost takes the values that did not apply out of a saved edit.
func (v *verdicts) dropLost(e *editRow, c *pb.Conflict) {
	if !losesPart(c) {
		return
	}
	lost := map[string]bool{}
	for _, f := range c.Lost {
		lost[f.Name] = true
	}
	e.Fields = slices.DeleteFunc(e.Fields, func(f *pb.Field) bool { return lost[f.Name] })
	if c.LostPlace != nil {
		e.Place = nil
	}
	v.rewrite(e)
	v.dirty[e.name()] = true
}

// reject makes problems of edits that did not apply.
func (v *verdicts) reject(rows []*editRow, outcome func(*editRow) *pb.Outcome) {
	v.retainListed(rows, outcome)
	// A call that could not follow its records is what it was in the first place: an edit of records that have moved.
	shutOut := map[int64]bool{}
	for _, e := range rows {
		shutOut[e.call] = shutOut[e.call] || e.origin != "" && outcome(e).Rejection.GetCode() == record.CodeForbidden
	}
	for _, e := range rows {
		v.noteLeft(e, e.Op != opLost)
		made, sourced := e.made(), v.withSource(e, e.made().Edit) // for an erase, which hands in the problem
		made.Followed, made.SeenIn, made.SeenAt = sourced.Followed, sourced.SeenIn, sourced.SeenAt
		v.noteUnmoved(e)
		o := outcome(e)
		v.remove(e, false)
		if to := o.Conflict.GetMovedTo(); to != "" && e.SeenPlace != nil {
			v.learnMoved(e, o)
			if e.decides { // later calls may have been made on the record there
				v.blocked = append(v.blocked, blocked{RecordName: in(e.name(), to), after: e.call + e.span - 1})
			}
		}
		if e.decides && knownToOffice(o) {
			v.reviewed[[2]string{e.Type, e.Id}] = true
		}
		if shutOut[e.call] {
			o = &pb.Outcome{Conflict: &pb.Conflict{Code: record.ConflictMoved, MovedTo: e.Region}, Listed: o.Listed}
			e.Region = e.origin
			if e.decides { // a restore may have brought the record back there
				v.blocked = append(v.blocked, blocked{RecordName: e.name(), after: e.call + e.span - 1, sent: v.answered.Upload.Reoffered})
			}
		} else if e.hops == hopsOfArrivedMove && o.Conflict.GetCode() == record.ConflictMoved {
			e.Op, e.MovedTo, e.Region = pb.Edit_MOVE, e.Region, e.origin
		}
		if o.Conflict != nil && o.Conflict.Lost == nil {
			o.Conflict.Lost = e.Fields
		}
		v.addProblem(e, o, o.Rejection.GetCode() == record.CodeOutcomeUnknown)
	}
	v.handInEscrowed(rows)
}

func (v *verdicts) remove(e *editRow, parked bool) {
	v.nameEdit(e)
	v.noteSums(removal{editRow: e, parked: parked})
	v.doomLate(e, parked)
	v.unshelveOvertaken(e)
	if !v.dirty[e.name()] || v.removed[e.name()] == nil { // a record's edits may lie on a row in any region of its history
		for _, region := range v.regionsOf(e.name()) {
			v.dirty[in(e.name(), region)] = true
		}
	}
	v.deleteEdit(e)
	v.noteUndone(e, parked)
	if e.Op != opArrival && e.Op != pb.Edit_MOVE {
		v.removed[e.name()] = append(v.removed[e.name()], removal{editRow: e, parked: parked})
		v.noteWishes(e)
	}
	if e.decides {
		v.block(e, parked)
	}
}

// finish brings the later edits and the overlay up to date. A record with a long queue is worked out once for each request, not for each receipt.
func (v *verdicts) finish() {
	const awaited = `SELECT 1 FROM edits INDEXED BY edits_by_id WHERE region = ? AND type = ? AND id = ? AND settled = 0 AND position IS NULL
		AND upload IS NOT NULL ORDER BY number DESC`
	for v.rejectDependents(); len(v.removed) > 0 && v.err == nil; v.rejectDependents() {
		v.groundCreates()
		removed := v.removed
		v.removed = map[device.RecordName][]removal{}
		for _, name := range slices.SortedFunc(maps.Keys(removed), func(a, b device.RecordName) int { return cmp.Compare(removed[a][0].number, removed[b][0].number) }) {
			v.passOn(name, removed[name])
		}
	}
	for name, takenBack := range v.dirty {
		if takenBack || v.number(awaited, name) == 0 {
			v.recompute(name)
		}
	}
	v.reviewAllLate()
}
