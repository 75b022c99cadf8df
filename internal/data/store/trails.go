package store

import (
	"math"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// A redirect names only a region and an id. These rows tell whether the record that it was left for has ended in that region,
// whatever has the id now. Like tombstones they stay for good, so they hold only a hash of the id.
const (
	endRows      = "ended/"    // table, id: an End
	arrivalRows  = "arrived/"  // table, id: an Arrived
	departedRows = "departed/" // table, id: a Departed
	handoverRows = "handover/" // table, id, source: a Verdict, for the last move from there by a tablet of 0.1.0. None is written now
)

func (s *Shard) trailKey(rows string, t record.Table, id string) key {
	return append(s.rowKey(rows).table(t), IDHash(id)...)
}

// SetEnd records that the id is free as of the entry's position.
func (e *Entry) SetEnd(t record.Table, id string, epoch uint64, now time.Time) {
	e.setMessage(e.shard.trailKey(endRows, t, id), &pb.End{Position: uint64(e.Position), Epoch: epoch, TimeMs: now.UnixMilli()})
}

// LastEnd returns what SetEnd has last recorded, or zeros.
func (s *Shard) LastEnd(t record.Table, id string) (*pb.End, error) {
	end := new(pb.End)
	_, err := s.getMessage(s.trailKey(endRows, t, id), end)
	return end, err
}

// End returns the position of that.
func (s *Shard) End(t record.Table, id string) (uint64, error) {
	end, err := s.LastEnd(t, id)
	return end.Position, err
}

// EndedSince reports whether an edit's writer saw its record before an end. A restore uses positions again, so the epoch counts too.
func EndedSince(end *pb.End, e *pb.Edit) bool {
	return e.SeenAt != 0 && (end.Position > e.SeenAt || e.SeenIn != 0 && end.Epoch > e.SeenIn)
}

const lastDeleteRow = "last-delete"

// LastDelete returns the position of the last entry that deleted a record in cluster format 4, or zero.
func (s *Shard) LastDelete() (uint64, error) {
	var position wrapperspb.UInt64Value
	_, err := s.Row(lastDeleteRow, &position)
	return position.Value, err
}

// SetArrival records that a move has brought a record with the id as of the entry's position.
func (e *Entry) SetArrival(t record.Table, id string, hops ...*pb.Hop) {
	e.SetArrivalBy("", 0, t, id, hops)
}

// SetArrivalBy also names the device that has asked for the move, and its time.
func (e *Entry) SetArrivalBy(mover string, timeMS int64, t record.Table, id string, hops []*pb.Hop) {
	e.setMessage(e.shard.trailKey(arrivalRows, t, id), &pb.Arrived{Position: uint64(e.Position), Hops: hops, Mover: mover, TimeMs: timeMS})
}

// LastArrival returns what SetArrival has last recorded, or zeros.
func (s *Shard) LastArrival(t record.Table, id string) (*pb.Arrived, error) {
	row := new(pb.Arrived)
	_, err := s.getMessage(s.trailKey(arrivalRows, t, id), row)
	return row, err
}

// Arrival returns the position that SetArrival has last recorded, or zero.
func (s *Shard) Arrival(t record.Table, id string) (uint64, error) {
	row, err := s.LastArrival(t, id)
	return row.Position, err
}

// Hops returns the moves that SetArrival has last recorded.
func (s *Shard) Hops(t record.Table, id string) ([]*pb.Hop, error) {
	row, err := s.LastArrival(t, id)
	return row.Hops, err
}

// EachArrival visits the Hops of all of a table's ids, by their IDHash.
func (s *Shard) EachArrival(t record.Table, visit func(idHash string, hops []*pb.Hop)) error {
	all := s.rowKey(arrivalRows).table(t)
	return scan(s.store.db, all, all.end(), func(k, value []byte) error {
		row := new(pb.Arrived)
		err := proto.Unmarshal(value, row)
		visit(string(k[len(all):]), row.Hops)
		return err
	})
}

// Arrived reports whether a move has brought a record with the id since the id was last free.
func (s *Shard) Arrived(t record.Table, id string) (bool, error) {
	arrival, err := s.Arrival(t, id)
	if arrival == 0 || err != nil {
		return false, err
	}
	end, err := s.End(t, id)
	return arrival > end, err
}

// PassedToStranger reports whether the id has become free at a position or later, and its present record has moved in or on.
// A record that has been put in the region since stands in for the deleted one: that is how the office brings it back.
func (s *Shard) PassedToStranger(t record.Table, id string, since uint64) (bool, error) {
	end, err := s.End(t, id)
	if err != nil || end == 0 || end < since {
		return false, err
	}
	return s.HasTravelled(t, id)
}

// HasTravelled reports whether the id's present record has moved in or on.
func (s *Shard) HasTravelled(t record.Table, id string) (bool, error) {
	where, err := s.Locate(t, id)
	if err != nil || !where.Exists {
		return where.MovedTo != "", err
	}
	return s.Arrived(t, id)
}

// EndedSinceArrival reports whether the last record that came from a region under this id is known to have been deleted.
func (s *Shard) EndedSinceArrival(t record.Table, id, from string) (bool, error) {
	return s.MayHaveEnded(t, id, from, math.MaxUint64, false)
}

// SetDeparted records which move has left the id's redirect.
func (e *Entry) SetDeparted(t record.Table, m *pb.Move) {
	e.setMessage(e.shard.trailKey(departedRows, t, m.Id), &pb.Departed{Target: m.Target, Departure: m.Position})
}

// LastDeparture returns what SetDeparted has last recorded, or zeros.
func (s *Shard) LastDeparture(t record.Table, id string) (*pb.Departed, error) {
	row := new(pb.Departed)
	_, err := s.getMessage(s.trailKey(departedRows, t, id), row)
	return row, err
}

// Departed returns the position of that move if it was to this region, or zero.
func (s *Shard) Departed(t record.Table, id, target string) (uint64, error) {
	if target == "" {
		return 0, nil
	}
	row, err := s.LastDeparture(t, id)
	if err != nil || row.Target != target {
		return 0, err
	}
	return row.Departure, nil
}

// TrailEnds is EndedSinceArrival for a redirect whose move may be known. If a fork has lost the arrival, whatever has the id is another record.
func (s *Shard) TrailEnds(t record.Table, id, from string, departure uint64) (bool, error) {
	if departure != 0 {
		if known, _, err := s.LastMove(t, id, from); known < departure || err != nil {
			return true, err
		}
	}
	return s.EndedSinceArrival(t, id, from)
}

// MayHaveEnded is EndedSinceArrival for the record that had last come from a region as of a position of that region's shard.
// Only the latest move is known, so after another one, which may be arriving now, any end of the id here counts.
func (s *Shard) MayHaveEnded(t record.Table, id, from string, asOf record.Position, arriving bool) (bool, error) {
	end, err := s.End(t, id)
	if end == 0 || err != nil {
		return false, err
	}
	departure, arrival, err := s.LastMove(t, id, from)
	return arriving || departure > uint64(asOf) || arrival != 0 && end > arrival, err
}

// LastMove returns the positions of the id's latest move from a region, there and here. arrival is zero if none is known to have succeeded.
func (s *Shard) LastMove(t record.Table, id, from string) (departure, arrival uint64, _ error) {
	verdict, err := s.Verdict(MoveFrom(from, t.Type, id))
	if err != nil {
		return 0, 0, err
	}
	handover := new(pb.Verdict)
	_, err = s.getMessage(s.trailKey(handoverRows, t, id).text(from), handover)
	return max(verdict.Move, handover.Move), max(verdict.Position, handover.Position), err
}
