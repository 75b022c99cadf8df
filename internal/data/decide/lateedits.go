package decide

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/erasure"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// An edit that was made without knowing of an erasure loses what that has taken, before anything is evaluated or listed.
// The rest of it, and of its call, goes on.

var (
	errErasing = wire.Refuse(wire.CodeUnavailable, "the record is being erased")
	errErased  = &pb.Error{Code: erasure.Code, Message: "the record has been erased"}
)

func (l *Leader) erasures() *erasure.Set {
	if l.Erasures == nil {
		return nil
	}
	return l.Erasures()
}

func (l *Leader) epoch() uint64 {
	if l.Epoch == nil {
		return 1
	}
	return l.Epoch()
}

// dropErased does that to an upload, or returns its refusal. It runs in the batch, since an erasure may have come while the upload waited.
func (b *Batch) dropErased(u *Upload) (*pb.Receipt, error) {
	all := b.leader.erasures()
	if all == nil || u.machine() == request.Connector { // it publishes what PostgreSQL has now
		return nil, nil
	}
	for i, e := range u.edits {
		table := record.Table{Region: u.Upload.Region, Type: e.Type}
		if all.HoldsRequests(table) && e.Op == pb.Edit_PUT {
			u.dropFromRequest(all, i)
		}
		id := e.Id
		if composed := e.Import.GetComposedId(); composed != "" && len(all.Of(e.Type, id)) == 0 { // the row may join the record of that spelling
			id = composed
		}
		if len(all.Of(e.Type, id)) == 0 || e.Op == pb.Edit_SKIP {
			continue
		}
		// The record may have come here since, and a file or an edit that follows it is no newer for that.
		hops, err := b.Shard.Hops(table, id)
		if err != nil {
			return nil, err
		}
		underWay := false
		scope := all.Where(e.Type, id, func(order *pb.Erasure) bool {
			follows := (e.Import != nil || e.Followed != nil) && len(order.Fields) > 0 &&
				slices.ContainsFunc(hops, func(hop *pb.Hop) bool { return erasure.Reaches(order, hop.Source) })
			if !follows && !erasure.Reaches(order, table.Region) {
				return false
			}
			underWay = underWay || order.Number == 0
			return b.isLate(u, order, e)
		})
		if underWay && e.Op == pb.Edit_MOVE { // or it could slip from a region that is yet to be erased to one that has been
			return refused(errErasing), nil
		}
		if !scope.Empty() {
			u.dropFromEdit(scope, i)
		}
	}
	return nil, nil
}

// isLate is erasure.Late, but the office writes on purpose and at once.
func (b *Batch) isLate(u *Upload, order *pb.Erasure, e *pb.Edit) bool {
	if u.Office && order.Number != 0 && e.Import == nil && !e.ByImport {
		return false
	}
	return erasure.Late(order, e, u.Upload.Region, b.leader.epoch(), u.Upload.ErasedThrough)
}

// ownCopy returns an edit with its fields, to be changed and given to replace.
func (u *Upload) ownCopy(i int) *pb.Edit {
	e := proto.CloneOf(u.whole(i))
	e.Fields = fieldsOf(e, u.prepared[i].body)
	return e
}

func (u *Upload) replace(i int, e *pb.Edit) {
	prepared := &u.prepared[i]
	prepared.body, prepared.speculation = nil, nil
	if u.rejections[i] == nil && replaces(e) {
		prepared.body, e.Fields = record.MakeBody(e.Fields), nil
	}
	u.edits[i] = e
	put(&u.erased, i, true)
}

func (u *Upload) dropFromEdit(scope erasure.Scope, i int) {
	e := u.ownCopy(i)
	emptied := record.EditsFields(e) && len(e.Fields) == 0 && e.Place == nil // by its tablet
	if !scope.Edit(e) && !scope.Whole && !emptied {
		return
	}
	if scope.Needless(e) {
		// A call that moves the record, or has a condition on it, cannot do what its author meant.
		if u.rejections[i] == nil && (e.Op == pb.Edit_MOVE || len(e.Require) > 0 || e.GetRequireHash() != 0) {
			u.rejections[i] = errErased
		} else if u.rejections[i] == nil {
			u.rejections[i] = skipped
		}
		e = &pb.Edit{Op: pb.Edit_SKIP, Type: e.Type, Id: e.Id, ByImport: e.ByImport || e.Import != nil}
	}
	u.replace(i, e)
}

func (u *Upload) dropFromRequest(all *erasure.Set, i int) {
	through := u.Upload.ErasedThrough
	if u.Office { // it runs again a request that the cluster has kept
		through = all.Through()
	} else if len(u.edits[i].Sent) > 0 {
		through = 0
	}
	if through >= all.Through() && len(all.UnderWay()) == 0 {
		return
	}
	e := u.ownCopy(i)
	body, found := all.Request(record.MakeBody(e.Fields), func(order *pb.Erasure) bool { return order.Number == 0 || order.Number > through })
	if found {
		e.Fields = fieldsOf(new(pb.Edit), body)
		u.replace(i, e)
	}
}

// tellErased tells an edit's writer that it has lost values. That is no conflict for the office, since nothing is left to choose.
func (r *run) tellErased(i int) {
	switch e, rejection := r.u.edits[i], r.u.rejections[i]; {
	case rejection != nil && rejection != skipped, e.Type == request.Type:
	case e.Import != nil || e.ByImport:
		if rejection == skipped {
			r.receipt.Kept++
		}
	default:
		r.meet(i, []*pb.Conflict{{Code: erasure.Code}})
	}
}
