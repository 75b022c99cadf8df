package decide

import (
	"cmp"
	"slices"

	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// A record has no identity but its id, and a restore loses the moves and deletes that would tell two with one id apart.
// So a tablet's call that saw its records in an ended epoch applies only where they have stayed. Otherwise it goes to the office.
// A tablet's own create or move tells its later edits where their record is in the new epoch, so those apply.

var errLostSight = &pb.Error{
	Code: record.CodeOutcomeUnknown, Message: "a record has moved or been created since the restored backup, so the one that has its id may not be the one that this call was made for",
}

// lostSight reports whether that is so for a call. It is asked before any of the call's edits apply.
func (r *run) lostSight(first, end int) (bool, error) {
	if !r.keepsWork(r.u) {
		return false, nil
	}
	lost := false
	for i := first; i < end; i++ {
		if rejection := r.u.rejections[i]; rejection != nil && rejection != skipped {
			return false, nil // the call fails for that
		}
		e := r.u.edits[i]
		if lost || e.SeenIn == 0 || e.SeenAt == 0 || r.u.rejections[i] != nil || r.repeated[i] || r.call.kept[i] {
			continue
		}
		var err error
		lost, err = r.lostSightOf(e)
		if err != nil {
			return false, err
		}
	}
	return lost, nil
}

func (r *run) lostSightOf(e *pb.Edit) (bool, error) {
	name := record.Table{Region: r.u.Upload.Region, Type: e.Type}
	where, locateErr := r.Shard.Locate(name, e.Id)
	created, createdErr := r.Shard.Created(name, e.Id)
	end, endErr := r.Shard.LastEnd(name, e.Id)
	arrival, arrivalErr := r.Shard.LastArrival(name, e.Id)
	if err := cmp.Or(locateErr, createdErr, endErr, arrivalErr); err != nil {
		return false, err
	}
	// The shard does not show this batch's changes yet.
	if t := r.tables[name]; t != nil && t.records[e.Id] != nil {
		where = store.Location{Exists: t.records[e.Id].Exists(), MovedTo: t.records[e.Id].movedTo}
	}
	switch {
	case r.moves.arrived[imprintName{name, e.Id}], r.createdAnew[imprintName{name, e.Id}]:
		return true, nil
	case slices.Contains(r.tombstones[name], e.Id):
		return false, nil
	case e.Followed != nil: // only a move in the history that its author saw is known to have brought its record
		return where != store.Location{} && max(created, 1) != e.SeenIn, nil
	case where == store.Location{}:
		return !store.EndedSince(end, e), nil
	case created > e.SeenIn: // nothing tells a lost create that has been repeated from an id that has been given to another record
		return true, nil
	case created < e.SeenIn && arrival.Position > end.Position && arrival.Mover != r.u.machine(): // a tablet makes its own moves again
		if may, err := r.mayLackEpoch(e.SeenIn); may || err != nil { // then that epoch may have lacked the move
			return may, err
		}
	}
	return r.Shard.StrangerByRestore(name, e)
}

// mayLackEpoch reports whether the restored backup may be from before an epoch that an earlier restore began. Only the writer's own uploads show that it is not.
func (r *run) mayLackEpoch(epoch uint64) (bool, error) {
	if epoch <= 1 || !r.leader.restored() || int64(r.leader.Epoch()-epoch) > store.OldestBackup.Milliseconds() { // an epoch is the time of its restore
		return false, nil
	}
	w, err := r.writerOf(r.u)
	return err == nil && !slices.ContainsFunc(w.watermark.Epochs, func(start *pb.EpochStart) bool { return start.Epoch == epoch }), err
}
