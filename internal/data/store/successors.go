package store

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// A restore loses the ends of trails.go along with the deletes and moves behind them. These rows, with what an edit says, tell all the same
// that its id has another holder than the one which its author saw in the lost history.
const (
	successorRows = "successors/" // table: its Successors
	createdRows   = "created/"    // table, id: the epoch in which a restored cluster has last had a new record under the id, by a create or a move
)

// OldestBackup is far older than the edits that devices keep. So it bounds what they have to know of the history that a restore may lose.
const OldestBackup = 35 * 24 * time.Hour

// Successors returns what SetSuccessors has recorded.
func (s *Shard) Successors(t record.Table) ([]*pb.Successor, error) {
	row := new(pb.Successors)
	_, err := s.getMessage(s.rowKey(successorRows).table(t), row)
	return row.Successors, err
}

// SetSuccessors records a table's latest ones.
func (e *Entry) SetSuccessors(t record.Table, all []*pb.Successor) {
	e.setMessage(e.shard.rowKey(successorRows).table(t), &pb.Successors{Successors: all})
}

// SuccessorsFor returns those up to a position that a device has yet to be told of.
func (s *Shard) SuccessorsFor(request *pb.TableRequest, position record.Position, now time.Time) (news []*pb.Successor, _ error) {
	all, err := s.Successors(record.Table{Region: request.Region, Type: request.Type})
	for _, each := range all {
		if each.Position > request.SuccessorsAfter && each.Position <= uint64(position) && now.Sub(time.UnixMilli(each.TimeMs)) < OldestBackup {
			news = append(news, &pb.Successor{IdSum: each.IdSum, Position: each.Position, FreedAt: each.FreedAt})
		}
	}
	return news, err
}

// SetCreated records that an id's record is one that no earlier epoch is known to have had in the table.
func (e *Entry) SetCreated(t record.Table, id string, epoch uint64) {
	e.setMessage(e.shard.trailKey(createdRows, t, id), wrapperspb.UInt64(epoch))
}

// Created returns what SetCreated has last recorded, or zero.
func (s *Shard) Created(t record.Table, id string) (epoch uint64, _ error) {
	var row wrapperspb.UInt64Value
	_, err := s.getMessage(s.trailKey(createdRows, t, id), &row)
	return row.Value, err
}

// StrangerByRestore reports whether an edit's record was seen in an earlier epoch, and cannot be taken for the id's present holder.
// That leaves open whether one that has moved in since is the same.
func (s *Shard) StrangerByRestore(t record.Table, e *pb.Edit) (bool, error) {
	if e.SeenIn == 0 || e.SeenAt == 0 || e.Followed != nil {
		return false, nil
	}
	where, locateErr := s.Locate(t, e.Id)
	end, endErr := s.LastEnd(t, e.Id)
	created, createdErr := s.Created(t, e.Id)
	arrival, arrivalErr := s.LastArrival(t, e.Id)
	if err := cmp.Or(locateErr, endErr, createdErr, arrivalErr); err != nil || where == (Location{}) {
		return false, err
	}
	movedIn := arrival.Position > end.Position && arrival.TimeMs != 0
	if created > e.SeenIn && !movedIn { // as after a delete, it stands in for the lost one only while it stays
		return s.HasTravelled(t, e.Id)
	}
	return end.Position < e.FreedAt && !EndedSince(end, e), nil // the earlier holder is back
}

// HasHadMoves reports whether a record with the id has ever moved into a table or out of it.
func (s *Shard) HasHadMoves(t record.Table, id string) (bool, error) {
	arrival, arrivalErr := s.Arrival(t, id)
	departed, err := s.getMessage(s.trailKey(departedRows, t, id), new(pb.Departed))
	return arrival != 0 || departed, cmp.Or(arrivalErr, err)
}
