package sqlstore

import (
	"cmp"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// This file sends a call after records that others have moved.

// maxHops bounds how often a call follows its records to another region. After that it is a problem.
const maxHops = 8

// hopsOfArrivedMove marks a move that found its record in its target, and has become a patch of the place. It follows no further.
const hopsOfArrivedMove = maxHops + 1

// hopsOfGrounded marks a call that has followed no record, and must not.
const hopsOfGrounded = -1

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
	v.blockAgain(rows)
}

// requeue queues a call again for the region that its records have gone to.
func (v *verdicts) requeue(rows []*editRow, target string, outcome func(*editRow) *pb.Outcome) {
	for _, e := range rows {
		for _, name := range e.names() {
			v.dirty[name] = true
		}
		if e.Op == opArrival {
			v.deleteEdit(e)
			continue
		}
		v.noteVacated(e)
		if epoch, position := v.answered.Epoch, v.answered.Receipt.GetPosition(); e.origin == "" && e.SeenAt == 0 {
			if e.SeenPlace != nil {
				e.SeenIn, e.SeenAt = epoch, position
			} else if e.Op == pb.Edit_PUT {
				v.sightAfter(e, epoch, position)
			}
		}
		// Later edits of the record will follow it too, and edits made in its new region must not overtake them.
		e.goesTo = v.learnMoved(e, outcome(e))
		e.hops++
		if e.Op == pb.Edit_MOVE { // somebody else has taken the record there, and only its place is left to set
			e.Op, e.MovedTo, e.span, e.hops = pb.Edit_PATCH, "", 1, hopsOfArrivedMove
		}
		// The redirect lets the server tell the record from another with its id. In the region that the edit was made for, the id is enough.
		// An edit is also sent back there if the row that it has reached is another record's, which must stay in view.
		e.Followed = nil
		if origin := cmp.Or(e.origin, e.Region); origin != target {
			e.Followed = &pb.Followed{Origin: origin, From: e.Region, Position: v.answered.Receipt.GetPosition()}
		}
		if e.Followed != nil || v.answered.Receipt.GetFoundIn()[outcome(e).Edit] != "" {
			v.noteDeparture(e.name())
		}
		e.Region = target
		v.follow(e)
		v.dirty[e.name()] = true
	}
}

// learnMoved tells a record's later edits what an edit's receipt says of it, and returns the region. If the receipt names only the next one,
// what a sync has found further on holds.
func (v *verdicts) learnMoved(e *editRow, moved *pb.Outcome) string {
	target, found := moved.Conflict.MovedTo, v.answered.Receipt.GetFoundIn()[moved.Edit]
	if target == e.origin && found == "" { // it may only have been sent back, and the record here be another
		return target
	}
	if e.Op != pb.Edit_MOVE && e.goesTo != e.Region {
		target = cmp.Or(e.goesTo, target)
	}
	switch {
	case e.Op == pb.Edit_MOVE || found == "":
	case e.goesTo != "" && e.goesTo != cmp.Or(e.origin, e.Region) && v.shown(in(e.name(), e.goesTo)).Exists() && !v.shown(in(e.name(), found)).Exists():
		target = e.goesTo // it stays with the row that shows it, until the sync has asked and has both tables
	default:
		target = found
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
	if len(copies) == 0 {
		if saved := v.asSaved(name); saved.Exists() { // the edits need a row until the record's next one comes
			v.keepInView([]departure{{name, saved}})
			copies = v.copies(name)
		}
	}
	if len(copies) > 0 {
		d.key = copies[0].Key
	}
	if d.key != "" && (len(copies) == 0 || !d.heldBy(copies[0].group)) && v.number(noted, name, d.position) == 0 {
		d.number = min(v.number("SELECT min(number) FROM edits"), 0) - 1 // it comes before the app's edits
		d.call = d.number
		v.insertEdit(d)
	}
}

// keepOldRow is for a row that was in view with an edit that has been withdrawn on its way. It stays until its table comes.
func (t *tx) keepOldRow(home device.RecordName) {
	if t.number("SELECT 1 FROM edits INDEXED BY edits_travelling WHERE "+isTravelling+" AND type = ? AND id = ? AND "+isShown, home.Type, home.ID) == 1 {
		return
	}
	for _, departure := range t.edits(ofRecord+" AND number < 0", home) {
		t.deleteEdit(departure)
	}
	t.recompute(home)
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
