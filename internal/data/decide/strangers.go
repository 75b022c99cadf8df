package decide

import (
	"slices"

	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// An edit may come long after its record has been deleted, when another region's record with the id has moved in, or in and on.
// At one position an id has one record, so the position that its writer saw tells the two apart.

func (b *Batch) setEnd(table record.Table, id string) {
	var epoch uint64
	if b.leader.restored() {
		epoch = b.leader.Epoch()
	}
	b.Entry.SetEnd(table, id, epoch, b.Now)
}

// metStranger reports whether that has happened. followed.go sees to an edit that has left the region which it was made for.
func (r *run) metStranger(t *tableDraft, i int) (bool, error) {
	e := r.u.edits[i]
	if e.Followed != nil || len(r.u.calls) == 0 {
		return false, nil
	}
	if e.SeenAt == 0 {
		return r.mayPrecedeEnd(t, i)
	}
	// The shard does not show this batch's deletes and moves yet.
	draft := t.records[e.Id]
	justEnded := draft != nil && slices.Contains(r.tombstones[t.Name], e.Id)
	if stranger, err := r.Shard.StrangerByRestore(t.Name, e); stranger && !justEnded || err != nil {
		return true, err
	}
	end, err := r.Shard.LastEnd(t.Name, e.Id)
	switch {
	case err != nil || !justEnded && !store.EndedSince(end, e):
		return false, err
	case draft == nil:
		return r.Shard.HasTravelled(t.Name, e.Id)
	case !draft.Exists():
		return draft.movedTo != "", nil
	case r.moves.arrived[imprintName{t.Name, e.Id}]:
		return true, nil
	case justEnded:
		return false, nil
	}
	return r.Shard.Arrived(t.Name, e.Id)
}

// mayPrecedeEnd is for a tablet's call that names neither itself nor a position. It may have been made on a copy from before the id's end.
// That is taken to be so if the next holder has moved in or on, since an edit that is meant for that one can have the same bytes.
func (r *run) mayPrecedeEnd(t *tableDraft, i int) (bool, error) {
	e := r.u.edits[i]
	if r.call.GetId() != 0 || r.call.madeMS <= 0 || e.SeenPlace == nil || !r.keepsWork(r.u) || !r.u.fromTablet() {
		return false, nil
	}
	end, err := r.Shard.LastEnd(t.Name, e.Id)
	if err != nil || end.Position == 0 {
		return false, err
	}
	arrival, err := r.Shard.LastArrival(t.Name, e.Id)
	movedIn := arrival.Position > end.Position && arrival.Mover != r.u.machine()
	if err != nil || r.call.madeMS >= end.TimeMs && !movedIn || r.changing(t.records[e.Id]) { // then an earlier edit of the call has passed
		return false, err
	}
	if to, err := r.movedTo(e); to != "" || !movedIn || err != nil {
		return to != "", err
	}
	r.endSeries(t.records[e.Id])
	holder, err := r.readByID(t, e.Id)
	return holder.Exists(), err
}

// findStranger returns the first of some edits that would meet one, or -1. Their call must not follow its other records.
func (r *run) findStranger(first, end int) (int, error) {
	for i := first; i < end; i++ {
		if r.u.rejections[i] != nil {
			continue
		}
		t, err := r.table(record.Table{Region: r.u.Upload.Region, Type: r.u.edits[i].Type})
		if err != nil {
			return -1, err
		}
		if stranger, err := r.metStranger(t, i); stranger || err != nil {
			return i, err
		}
	}
	return -1, nil
}

// withoutRecord is the result of an edit that has met a stranger.
func (r *run) withoutRecord(i int) record.Result {
	e := r.u.whole(i)
	if e.Op == pb.Edit_DELETE && !r.inCompany && e.SeenAt != 0 { // one without a position may be meant for the stranger
		return record.Result{}
	}
	return record.Result{Conflicts: []*pb.Conflict{{Code: record.ConflictDeleted, Lost: fieldsOf(e, r.u.prepared[i].body), LostPlace: e.Place}}}
}

// noteAbsent gives the earliest position to those of an item's edits that name none, and whose records are gone already.
func (b *Batch) noteAbsent(item *pb.Refused) error {
	for _, e := range item.Edits {
		if e.SeenAt != 0 || e.Op == pb.Edit_PUT && e.SeenPlace == nil {
			continue
		}
		t, err := b.table(record.Table{Region: item.Region, Type: e.Type})
		if err != nil {
			return err
		}
		current, err := b.readByID(t, e.Id)
		if err != nil {
			return err
		}
		if !current.Exists() && current.movedTo == "" {
			e.SeenAt = 1
		}
	}
	return nil
}
