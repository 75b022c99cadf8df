package decide

import (
	"cmp"
	"slices"
	"sort"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// A recovery can keep a moved record although a region that it has left has lost the receipts of its last edits there. Tablets offer those
// again. The region has noted the position at which the record left, and an edit that is offered again names that of its old receipt.
// So the record holds the earlier ones, which succeed and change nothing. A call of which that cannot be told goes to the office.

var (
	errMayBeKept  = &pb.Error{Code: record.CodeOutcomeUnknown, Message: "a recovery has kept its record, which may hold this call already: look before you repeat it"}
	errPartlyKept = &pb.Error{Code: record.CodeOutcomeUnknown, Message: "a recovery has kept this call's edits of a record that had moved, and the others have failed since"}
)

// findKept sets r.call.kept, and reports whether the call's records may hold any of its other edits.
func (r *run) findKept() (doubtful bool, _ error) {
	if !r.leader.restored() {
		return false, nil
	}
	id := r.u.callID(r.call)
	for i := r.call.first; i < r.call.end && id != 0; i++ {
		e := r.u.edits[i]
		if r.u.rejections[i] != nil && r.u.rejections[i] != errUndone || e.Sent == nil && r.call.Id != 0 && !r.copyMayHaveSent(i, r.leader.Epoch()-1) {
			continue
		}
		mendings, err := r.Shard.Mendings(record.Table{Region: r.u.Upload.Region, Type: e.Type}, e.Id)
		if err != nil {
			return false, err
		}
		if slices.ContainsFunc(mendings, func(m *pb.Mending) bool { return wire.KeptBy(m, e.Sent, id) }) {
			put(&r.call.kept, i, true)
			continue
		}
		for _, m := range mendings {
			may, err := r.mayBeKept(m, i)
			if err != nil {
				return false, err
			}
			doubtful = doubtful || may
		}
	}
	return doubtful, nil
}

func (r *run) mayBeKept(m *pb.Mending, i int) (bool, error) {
	if !m.Edited {
		return false, nil
	}
	e := r.u.edits[i]
	movedTo, err := r.movedTo(e)
	if at := slices.IndexFunc(e.Sent, func(s *pb.Sending) bool { return s.Epoch == m.Epoch }); at >= 0 {
		// The receipt of a move, or of an upload that took several entries, can lie beyond the departure.
		hops, hopsErr := r.Shard.Hops(record.Table{Region: r.u.Upload.Region, Type: e.Type}, e.Id)
		returned := slices.ContainsFunc(hops, func(h *pb.Hop) bool { return h.Target == r.u.Upload.Region && h.Arrival == m.Position })
		return e.Sent[at].Position == 0 || movedTo != "" && !returned, cmp.Or(err, hopsErr)
	}
	older := r.call.madeMS < m.TimeMs
	if r.call.Id == 0 { // release 0.5.0 names neither a call nor its receipts
		return movedTo != "" || older, err
	}
	return r.copyMayHaveSent(i, m.Epoch) && (older || e.SeenIn != 0), err
}

// copyMayHaveSent reports whether an edit is an add or an append from before its writer knew that an epoch had ended.
// Another copy of its store may have sent it then, and only the lost upload would tell.
func (r *run) copyMayHaveSent(i int, epoch uint64) bool {
	return record.Accumulates(r.u.edits[i]) && !r.u.madeSince(i, epoch+1)
}

// tryOffered is tryCall for a call that its records may hold.
func (r *run) tryOffered() (guilty int, failure record.Result, err error) {
	doubtful, err := r.findKept()
	switch call := r.call; {
	case doubtful && !call.HandedIn || err != nil:
		return call.first, record.Result{Rejection: errMayBeKept}, err
	case call.kept == nil || len(call.kept) < call.end-call.first:
		guilty, failure, err = r.tryCall(call.first, call.end, call.HandedIn)
	}
	switch {
	case r.call.kept == nil || err != nil || failure.Rejection == outOfTurn:
	case failure.Failed(): // so it follows no record, and is not simply retried
		failure = record.Result{Rejection: errPartlyKept}
	default:
		r.listOverwritten()
	}
	return guilty, failure, err
}

// listOverwritten gives the call's kept edits their conflicts again, which were lost with their receipts.
func (r *run) listOverwritten() {
	for i := r.call.first; i < r.call.end; i++ {
		c := r.u.edits[i].Overwrote
		if !r.call.kept[i] || c == nil {
			continue
		}
		if e := r.u.edits[i]; record.Validate(&pb.Edit{Op: pb.Edit_PATCH, Type: e.Type, Id: e.Id, Fields: c.Lost, Place: c.LostPlace}) == nil {
			r.meet(i, []*pb.Conflict{{Code: record.ConflictOverwrote, Lost: c.Lost, LostPlace: c.LostPlace}})
		}
	}
	outcomes := r.receipt.Outcomes
	own := sort.Search(len(outcomes), func(n int) bool { return int(outcomes[n].Edit) >= r.call.first })
	slices.SortStableFunc(outcomes[own:], func(a, b *pb.Outcome) int { return cmp.Compare(a.Edit, b.Edit) })
}

// NoteMending records what a recovery has kept of an id's edits in one region. Its job must be alone.
func (b *Batch) NoteMending(table record.Table, id string, m *pb.Mending) error {
	m.Epoch, m.TimeMs = b.leader.Epoch(), b.Now.UnixMilli()
	return b.Entry.AddMending(table, id, m)
}
