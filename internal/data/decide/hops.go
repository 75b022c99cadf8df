package decide

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// The survivors of a lost quorum may have one shard's part in a move without the other's. So each side notes what redo.go needs for
// the other: the target notes where the record has been, and the source keeps the record in its history until that is trimmed.

// maxHops bounds the regions that are remembered for an id.
const maxHops = 64

func hopOf(m *pb.Move, arrival uint64) *pb.Hop {
	return &pb.Hop{
		Source: m.Submission.Upload.Region, Target: m.Target, Departure: m.Position, Arrival: arrival, Revision: max(m.Revision, m.Position), Call: m.Asked.GetRepeats(),
	}
}

// noteArrival records that a move has brought a record, and adds to the hops that are known of its id.
func (b *Batch) noteArrival(mover string, table record.Table, id string, hops ...*pb.Hop) error {
	since, err := b.holderSince(table, id, hops)
	if err != nil {
		return err
	}
	known, err := b.Shard.Hops(table, id)
	for _, hop := range hops {
		at := slices.IndexFunc(known, func(other *pb.Hop) bool { return other.Source == hop.Source })
		if at < 0 {
			known = append(known, hop)
		} else if known[at].Departure < hop.Departure {
			known = append(slices.Delete(known, at, at+1), hop)
		}
	}
	b.Entry.SetArrivalBy(mover, since, table, id, known[max(len(known)-maxHops, 0):])
	return err
}

// holderSince returns when a record that has come by these hops first moved into the table, or 0 if it was created there.
func (b *Batch) holderSince(table record.Table, id string, hops []*pb.Hop) (int64, error) {
	left := slices.IndexFunc(hops, func(hop *pb.Hop) bool { return hop.Source == table.Region })
	if left < 0 {
		return b.Now.UnixMilli(), nil
	}
	end, err := b.Shard.LastEnd(table, id)
	if err != nil || hops[left].Departure <= end.Position {
		return b.Now.UnixMilli(), err
	}
	earlier, err := b.Shard.LastArrival(table, id)
	if earlier.Position <= end.Position {
		return 0, err
	}
	return earlier.TimeMs, err
}

// departureOf returns the history's copy of a record that its target has taken.
func (b *Batch) departureOf(m *pb.Move, verdict *pb.Verdict) ([]byte, error) {
	a, err := b.Shard.ArrivalOf(m)
	if err != nil {
		return nil, err
	}
	s := m.Submission
	a.Hops = append(a.Hops, hopOf(m, verdict.Position))
	a.Move = &pb.Move{
		Type: m.Type, Id: m.Id, Target: m.Target, Place: m.Place, MadeMs: m.MadeMs, ByImport: m.ByImport, Author: m.Author,
		Submission: &pb.Submission{Device: s.Device, Machine: s.Machine, User: s.User, Upload: &pb.Upload{Region: s.Upload.Region}},
	}
	return proto.Marshal(a)
}

// CopyArrived is departureOf for a record as its last move's target has it now. Its job must be alone.
func (b *Batch) CopyArrived(at *pb.LocateCall) (*pb.Arrival, error) {
	a, err := b.Shard.ArrivalOf(store.MoveFrom(at.Region, at.Type, at.Id))
	if err != nil {
		return nil, err
	}
	if len(a.Key) == 0 || len(a.Hops) == 0 {
		return nil, errMoving
	}
	a.Move, a.Position = store.MoveFrom(a.Hops[len(a.Hops)-1].Source, at.Type, at.Id), uint64(b.Entry.Position)
	a.Move.Target, a.Move.Place, a.Move.Submission.Device = at.Region, record.Key(a.Key).Place(), redoDevice
	return a, nil
}
