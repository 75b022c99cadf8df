package decide

import (
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// A tablet names a record by the region in which it saw it. So two of its calls to one type and id in different regions may be to one
// record, and the later must not apply first. Asking where the record is, and then sending, would be a race with its next move.
//
// The later call is sent at once, and says that it is behind another. A record that has never come here by a move has been here all
// its life, so no call to another region can be its own. Any other may be the same, and the call is sent back until the earlier one
// has its answer. That takes no other region, which may be down.

var outOfTurn = &pb.Error{Code: record.CodeOutOfTurn, Message: "it has to wait for an earlier call that may be to the same record"}

// mustWait reports whether a call is out of turn, or shares a record with an earlier one of the upload that was.
func (r *run) mustWait(first, end int) (waits bool, err error) {
	// Dependencies hold in a surrender too: a device whose order to erase is withdrawn sends again what it knows to be out of turn.
	if r.u.Upload.Dependencies == nil && (len(r.u.Upload.Behind) == 0 && len(r.waiting) == 0 || r.u.Upload.Surrender) {
		return false, nil
	}
	for i := first; i < end && !waits && err == nil; i++ {
		e := r.u.edits[i]
		waits = r.waiting[nameOf(e)] || r.u.unmet[i]
		if e.Id == "" { // a patch of no record stands for a call that its writer already knows to be out of turn
			waits = e.Op == pb.Edit_PATCH && r.u.Upload.Dependencies != nil
		}
		if _, behind := slices.BinarySearch(r.u.Upload.Behind, uint32(i)); r.u.rejections[i] == nil && behind && !waits {
			waits, err = r.mayHaveArrived(e)
		}
	}
	for i := first; i < end && waits; i++ {
		put(&r.waiting, nameOf(r.u.edits[i]), true)
	}
	return waits, err
}

// recallWaiting notes the calls that were out of turn in earlier entries.
func (r *run) recallWaiting() {
	for o := range wire.EachOutcome(r.receipt.Outcomes) {
		if o.Rejection.GetCode() == record.CodeOutOfTurn {
			put(&r.waiting, nameOf(r.u.edits[o.Edit]), true)
		}
	}
}

// mayHaveArrived reports whether the last record to have an edit's id here may have been brought by a move.
func (r *run) mayHaveArrived(e *pb.Edit) (bool, error) {
	if r.leader.ArrivalsNoted != nil && !r.leader.ArrivalsNoted() {
		return true, nil
	}
	for arrival := range r.moves.verdicts { // the shard does not show this batch's yet
		if arrival.recordName == nameOf(e) {
			return true, nil
		}
	}
	return r.Shard.Arrived(record.Table{Region: r.u.Upload.Region, Type: e.Type}, e.Id)
}

// NoteArrivals makes the notes that releases before 0.4.0 did not, for the records that a region's redirects lead to. Its job must be alone.
func (b *Batch) NoteArrivals(table record.Table, ids []string, from string) error {
	locations, err := b.Shard.Locations(table, ids)
	if err != nil {
		return err
	}
	b.Entry.Position++ // past any end of their ids
	for id, where := range locations {
		noted, err := b.Shard.Arrived(table, id)
		if err != nil {
			return err
		}
		ended, err := b.Shard.EndedSinceArrival(table, id, from)
		if err != nil {
			return err
		}
		if where.Exists && !noted && !ended {
			b.Entry.SetArrival(table, id)
		}
	}
	return nil
}
