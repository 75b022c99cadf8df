package decide

import (
	"fmt"

	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// Departure is the second step of a move as version 1 clients make it: a delete of a record that the writer has put in another region.
type Departure struct {
	Edit             int
	Type, ID, Target string
	// The record as the writer saw it, if it says so.
	SeenPlace *string
	SeenHash  *uint64
	// Rejected says that the edit cannot apply, whatever the shard holds.
	Rejected bool
}

// Departures lists the upload's departures.
func (u *Upload) Departures() (list []Departure) {
	for i, e := range u.edits {
		if e.Op != pb.Edit_DELETE || e.MovedTo == "" {
			continue
		}
		d := Departure{Edit: i, Type: e.Type, ID: e.Id, Target: e.MovedTo, SeenHash: e.RequireHash, Rejected: u.rejections[i] != nil}
		if hint := u.prepared[i].hint; hint != "" {
			d.SeenPlace = new(hint.Place())
		}
		list = append(list, d)
	}
	return list
}

// Reject has an edit rejected, unless the upload has been applied before.
func (u *Upload) Reject(edit int, rejection *pb.Error) { u.rejections[edit] = rejection }

// LivesOn says that a departure's record is in another region, just as its writer saw it. Rules then do not take it for a delete.
func (u *Upload) LivesOn(edit int) { u.prepared[edit].livesOn = true }

// Locate says whether a record is in a region, or where it went.
func (b *Batch) Locate(call *pb.LocateCall) (*pb.Location, error) {
	t, err := b.table(record.Table{Region: call.Region, Type: call.Type})
	if err == nil {
		err = b.loadMoves()
	}
	if err != nil {
		return nil, err
	}
	current, err := b.readByID(t, call.Id)
	if err != nil || current.movedTo != "" {
		return &pb.Location{MovedTo: current.movedTo}, err
	}
	if !current.Exists() {
		deleted, err := b.tombstonesOf(t.Name, call.Id)
		return &pb.Location{Deleted: deleted[call.Id] != nil}, err
	}
	return &pb.Location{
		Here: true, Leaving: b.moveOf(call.Region, recordName{call.Type, call.Id}) != nil,
		Place: current.Key.Place(), Hash: current.Hash, HashAtSeenPlace: record.Hash(record.MakeKey(call.SeenPlace, call.Id), current.Body),
	}, nil
}

func (b *Batch) readByID(t *tableDraft, id string) (recordState, error) {
	r := run{Batch: b, u: newUpload(nil, []*pb.Edit{{Op: pb.Edit_PATCH, Type: t.Name.Type, Id: id}}, nil)}
	current, _, err := r.read(t, t.records[id], 0)
	return current, err
}

// Retract applies an upload that deletes the copy of a failed move, unless that has been done before: the id may be in use again.
// It must run alone.
func (b *Batch) Retract(u *Upload, call *pb.Retraction) (*pb.Receipt, error) {
	e, row := u.edits[0], fmt.Sprintf("retracted/%016x", call.Departure)
	t, err := b.table(record.Table{Region: u.Upload.Region, Type: e.Type})
	if err != nil {
		return nil, err
	}
	if done, err := b.Shard.Row(row, new(emptypb.Empty)); done || err != nil {
		return new(pb.Receipt), err
	}
	copied, err := b.readByID(t, e.Id)
	if err != nil {
		return nil, err
	}
	receipt, err := b.Upload(u)
	if err != nil || receipt.Changed == 0 {
		return receipt, err
	}
	b.Entry.SetRow(row, new(emptypb.Empty))
	if call.KeepsValues {
		id := store.ConflictID{Position: b.Entry.Position}
		c := &pb.Conflict{
			Id: id.String(), Type: e.Type, Record: e.Id, Op: pb.Edit_PUT, Device: u.machine(), User: u.user(), TimeMs: b.Now.UnixMilli(),
			Code: record.ConflictDeleted, MovedTo: e.MovedTo, Lost: fieldsOf(e, copied.Body), LostPlace: new(copied.Key.Place()),
		}
		if c.MovedTo != "" {
			c.Code = record.ConflictMoved
		}
		b.Entry.SetConflict(u.Upload.Region, id, c)
	}
	return receipt, nil
}
