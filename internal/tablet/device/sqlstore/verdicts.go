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

// maxHops bounds how often a call follows its records to another region. After that it is a problem.
const maxHops = 8

// hopsOfArrivedMove marks a move that found its record in its target, and has become a patch of the place. It follows no further.
const hopsOfArrivedMove = maxHops + 1

// hopsOfGrounded marks a call that has followed no record, and must not.
const hopsOfGrounded = -1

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
	unmoved  map[device.RecordName]failedMove // by the name in the target
	standIns []*device.Upload                 // not stored yet
}

// blocked is a record whose edits after a number depend on a call that has failed.
type blocked struct {
	device.RecordName
	origin string // the region that the call was made for, if it has followed its record since
	after  int64
	edit   int64 // the one that decides. Those whose authors saw it depend on it, wherever they are
	base   int64 // of that edit
	sent   bool  // also those in uploads, which have waited for this outcome since a restore
	stayed bool  // others are not known to have moved the record, so a move into its region brings another
	made   bool  // only those that were made for its region: the record never came, so one that leads there is another
	only   bool  // only those that would take the record away from another region
}

func (t *tx) newVerdicts() *verdicts {
	return &verdicts{
		tx: t, answered: new(device.Answer),
		dirty: map[device.RecordName]bool{}, failed: map[device.RecordName]bool{}, reviewed: map[[2]string]bool{},
		removed: map[device.RecordName][]removal{}, unmoved: map[device.RecordName]failedMove{},
	}
}

func (v *verdicts) answer(a *device.Answer) {
	v.answered, v.told = a, map[device.RecordName]string{}
	u := a.Upload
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
			if told.add(o, v.answered.Epoch) {
				v.addProblem(e, o, false)
			}
			v.dropLost(e, o.Conflict)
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
	case target == "" && (at < 0 || f.outcome(rows[at]).Conflict.GetCode() != record.ConflictDeleted):
		stranded := !known && slices.ContainsFunc(rows, func(e *editRow) bool { return f.outcome(e).Conflict.GetCode() == record.ConflictMoved })
		if to := f.outcome(rows[0]).Conflict.GetMovedTo(); stranded && to != "" { // another copy of the store may follow the record
			v.standInAt(rows[0], to)
		}
		if stranded && v.handIn(rows) {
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
		v.requeue(rows, target)
	}
}

// dropLost takes the values that did not apply out of a saved edit.
func (v *verdicts) dropLost(e *editRow, c *pb.Conflict) {
	if c.GetCode() != record.ConflictKeptServer && c.GetCode() != record.ConflictRemoved {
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

// destination returns the region that all of a failed call's records have moved to, if the call is to follow them.
// A move does not follow a rival's move to somewhere else: it would undo what its writer never saw.
func destination(rows []*editRow, outcome func(*editRow) *pb.Outcome) (target string) {
	for _, e := range rows {
		if e.Op == opArrival {
			continue
		}
		// A conflict with an id is on the office's list, from where it may be applied.
		c := outcome(e).Conflict
		target = cmp.Or(target, c.GetMovedTo())
		if c.GetCode() != record.ConflictMoved || c.Id != "" || c.MovedTo != target || e.hops >= maxHops || e.hops == hopsOfGrounded || e.MovedTo != "" && e.MovedTo != target {
			return ""
		}
	}
	return target
}

// FollowsRecords implements device.Store.
func (*Store) FollowsRecords() bool { return true }

// putBack queues a call again that was out of turn. It now counts as one that has followed a record, and so waits for its namesakes.
func (v *verdicts) putBack(rows []*editRow) {
	for _, e := range rows {
		v.vacate(e)
		v.unsave(e)
		v.dirty[e.name()] = true
	}
	hops := max(rows[0].hops, 1)
	if rows[0].hops == hopsOfGrounded {
		hops = maxHops
	}
	v.setHops(rows[0].call, rows[0].span, hops)
}

// requeue queues a call again for the region that its records have gone to.
func (v *verdicts) requeue(rows []*editRow, target string) {
	for _, e := range rows {
		v.dirty[e.name()] = true
		if e.Op == opArrival {
			v.deleteEdit(e)
			continue
		}
		v.noteVacated(e)
		// Later edits of the record will follow it too, and edits made in its new region must not overtake them.
		e.goesTo = v.learnMoved(e, target)
		e.hops++
		if e.Op == pb.Edit_MOVE { // somebody else has taken the record there, and only its place is left to set
			e.Op, e.MovedTo, e.span, e.hops = pb.Edit_PATCH, "", 1, hopsOfArrivedMove
		}
		// The redirect lets the server tell the record from another with its id. In the region that the edit was made for, the id is enough.
		// An edit is also sent back there if the row that it has reached is another record's, which must stay in view.
		e.Followed = nil
		if origin := cmp.Or(e.origin, e.Region); origin != target {
			e.Followed = &pb.Followed{Origin: origin, From: e.Region, Position: v.answered.Receipt.GetPosition()}
			v.noteDeparture(e.name())
		}
		e.Region = target
		v.follow(e)
		v.dirty[e.name()] = true
	}
}

// learnMoved tells a record's later edits what an edit's receipt says of it, and returns the region. A receipt names only the next one,
// so what a sync has found further on holds.
func (v *verdicts) learnMoved(e *editRow, target string) string {
	if target == e.origin { // it may only have been sent back, and the record here be another
		return target
	}
	if e.Op != pb.Edit_MOVE && e.goesTo != e.Region {
		target = cmp.Or(e.goesTo, target)
	}
	if v.told[e.name()] != target { // an earlier edit of the upload has told them all
		v.told[e.name()] = target
		for _, region := range v.regionsOf(e.name()) {
			v.dirty[in(e.name(), region)] = true
		}
		v.noteMoved(e.name(), target, e.number, e.upload)
	}
	return target
}

// noteDeparture hides the row of a record that the receipt says has moved away. It would show without the edits that have followed it.
func (v *verdicts) noteDeparture(name device.RecordName) {
	d := &editRow{
		Edit: Edit{name.Region, &pb.Edit{Op: opDeparture, Type: name.Type, Id: name.ID}}, span: 1,
		saved: true, epoch: v.answered.Epoch, position: record.Position(v.answered.Receipt.GetPosition()),
	}
	const noted = "SELECT 1 FROM edits INDEXED BY edits_by_id WHERE " + ofRecord + " AND settled = 0 AND number < 0 AND position = ?"
	d.key = v.shown(name).Key // the row may be of a saved create
	copies := v.copies(name)
	if len(copies) > 0 {
		d.key = copies[0].Key
	}
	if d.key != "" && (len(copies) == 0 || !d.heldBy(copies[0].group)) && v.number(noted, name, d.position) == 0 {
		d.number = min(v.number("SELECT min(number) FROM edits"), 0) - 1 // it comes before the app's edits
		d.call = d.number
		v.insertEdit(d)
	}
}

// groundCreates keeps a create from following a redirect if an earlier delete of its type and id has been removed.
// The app meant a new record, and the redirect may lead to the one that it took for deleted.
func (v *verdicts) groundCreates() {
	deleted := map[[2]string]removal{}
	for _, removed := range v.removed {
		for _, e := range removed {
			id := [2]string{e.Type, e.Id}
			if first, found := deleted[id]; e.Op == pb.Edit_DELETE && (!found || e.number < first.number) {
				deleted[id] = e
			}
		}
	}
	if len(deleted) == 0 {
		return
	}
	const creates = "SELECT region, type, id, number FROM edits INDEXED BY edits_unanswered WHERE " + isUnsent + " AND op = ?"
	var puts []*editRow
	for r := range v.rows(creates, int(pb.Edit_PUT)) {
		name := r.name(0)
		if e, found := deleted[[2]string{name.Type, name.ID}]; found && e.Region != name.Region && e.number < r.ColumnInt64(3) {
			puts = append(puts, v.edits("number = ?", r.ColumnInt64(3))...)
		}
	}
	for _, e := range puts {
		switch {
		case e.SeenPlace != nil: // it overwrites a record that its author saw
		case e.hops > 0:
			v.setHops(e.call, e.span, maxHops)
		default:
			v.setHops(e.call, e.span, hopsOfGrounded)
		}
	}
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
		e.made().Followed = v.withSource(e, e.made().Edit).Followed // for an erase, which hands in the problem
		v.noteUnmoved(e)
		o := outcome(e)
		v.remove(e, false)
		if to := o.Conflict.GetMovedTo(); to != "" && e.SeenPlace != nil {
			v.learnMoved(e, to)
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
		v.addProblem(e, o, false)
	}
}

func (v *verdicts) remove(e *editRow, parked bool) {
	v.doomLate(e, parked)
	v.deleteEdit(e)
	for _, region := range []string{e.Region, cmp.Or(e.goesTo, e.Region), cmp.Or(e.origin, e.Region)} {
		v.dirty[in(e.name(), region)] = true
	}
	if e.Op != opArrival && e.Op != pb.Edit_MOVE {
		v.removed[e.name()] = append(v.removed[e.name()], removal{e, parked})
	}
	if !e.decides {
		return
	}
	reoffered := v.answered.Upload != nil && v.answered.Upload.Reoffered
	again := e.origin != "" || reoffered || v.number("SELECT 1 FROM vacated WHERE number = ? AND upload != ?", e.number, e.upload) == 1
	b := blocked{RecordName: e.name(), origin: e.origin, after: e.call + e.span - 1, edit: e.number, base: e.base, sent: e.saved || again && !parked, only: parked}
	b.stayed = e.origin == "" && (e.goesTo == e.MovedTo || e.goesTo == e.Region && !v.liesBeneathMove(e))
	v.failed[b.RecordName] = v.failed[b.RecordName] || !parked
	v.blocked = append(v.blocked, b)
	if e.goesTo != "" && (e.Op != pb.Edit_PUT || e.SeenPlace != nil) { // the record that a create would have merged with does not depend on it
		b.Region, b.made = e.goesTo, e.Op == pb.Edit_MOVE && e.heldIn == 0 && !again && !parked
		v.blocked = append(v.blocked, b)
	}
	if e.Op != pb.Edit_MOVE && e.Op != pb.Edit_DELETE && !parked && v.hasLostTrack(e) {
		for _, region := range v.editedIn(e.name()) {
			b.Region = region
			v.blocked = append(v.blocked, b)
		}
	}
	if e.origin != "" && !parked {
		// It still stands for the regions that it has been through. Only after a restore have the uploads to those waited for it.
		for _, region := range v.sentTo(e) {
			if e.Followed != nil || region == e.origin { // not those that have sent it back
				b.Region, b.sent = region, reoffered
				v.blocked = append(v.blocked, b)
			}
		}
	}
}

// liesBeneathMove reports whether the author of a move into an edit's region may have seen the edit on its record.
func (t *tx) liesBeneathMove(e *editRow) bool {
	const moves = "SELECT base FROM edits INDEXED BY edits_going WHERE goes_to = ? AND type = ? AND id = ? AND op = ? AND number > ?"
	for r := range t.rows(moves, e.name(), int(pb.Edit_MOVE), e.number) {
		if b := t.loadBase(r.ColumnInt64(0)); b == nil || b.includes(e) {
			return true
		}
	}
	return false
}

// rejectDependents makes problems of the calls that edit a record whose creation, move or precondition has failed, and so on.
func (v *verdicts) rejectDependents() {
	const waiting = `type = ?2 AND id = ?3 AND number > ?4 AND ` + isMade + ` AND (NOT ?10 OR coalesce(origin, region) = ?1)
		AND (upload IS NULL AND position IS NULL OR ?5 AND EXISTS (SELECT 1 FROM uploads u WHERE u.number = upload AND NOT retained))`
	const saw = "(base = ?12 OR EXISTS (SELECT 1 FROM bases b, json_each(beneath) WHERE b.number = base AND value = ?11))"
	const dependents = `SELECT call FROM edits INDEXED BY edits_by_id WHERE region = ?1 AND NOT ?6 AND ` + waiting +
		` UNION SELECT call FROM edits INDEXED BY edits_going WHERE goes_to = ?1 AND region != ?1 AND (op != ?8 OR ?6 OR NOT ?9) AND ` + waiting +
		` UNION SELECT call FROM edits INDEXED BY edits_drafted WHERE base IS NOT NULL AND region != ?1 AND NOT ?6 AND ` + saw + ` AND ` + waiting +
		// Before a restore, they may have followed the record elsewhere.
		` UNION SELECT call FROM edits NOT INDEXED WHERE number IN (SELECT number FROM vacated) AND origin IN (?1, ?7) AND NOT ?6 AND ` + waiting + ` ORDER BY call`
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
			for r := range v.rows(dependents, b.RecordName, b.after, b.sent, b.only, b.origin, int(pb.Edit_MOVE), b.stayed, b.made, b.edit, b.base) {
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
	why.Listed = known || v.reviewed[[2]string{cause.Type, cause.ID}] && v.handIn(rows)
	for _, e := range rows {
		// It was still in a region that the record has left, and the later edits there were made on top of it.
		if e.Op != opArrival && e.Type == cause.Type && e.Id == cause.ID && e.Region != cause.Region && e.origin == "" {
			v.blocked = append(v.blocked, blocked{RecordName: e.name(), after: e.call + e.span - 1})
		}
	}
	v.standIn(rows)
	v.reject(rows, func(*editRow) *pb.Outcome { return why })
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
