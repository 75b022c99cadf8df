package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// TableReached is Table, and also says how far some tablets' writers had got in the table's region at exactly that position.
// So a tablet can tell which of its uploads a download holds, though it has no receipts for them.
func (s *Shard) TableReached(request *pb.TableRequest) (_ *Table, _ record.Position, reached []*pb.Reached, err error) {
	name := record.Table{Region: request.Region, Type: request.Type}
	if len(request.Writers) == 0 {
		table, position, err := s.Table(name)
		return table, position, nil, err
	}
	s.mu.RLock()
	resident, err := s.loadLocked(name)
	if err != nil {
		s.mu.RUnlock()
		return nil, 0, nil, err
	}
	// The rows are read from a snapshot, so that entries need not wait for that.
	table, position, rows := resident.current, s.counters.Position, s.store.db.NewSnapshot()
	s.mu.RUnlock()
	defer func() { err = errors.Join(err, rows.Close()) }()
	reached, err = s.reached(rows, name.Region, request)
	return table, position, reached, err
}

// Reached says how far the request's writers have got in a region by now.
func (s *Shard) Reached(region string, request *pb.TableRequest) ([]*pb.Reached, error) {
	return s.reached(s.store.db, region, request)
}

func (s *Shard) reached(rows pebble.Reader, region string, request *pb.TableRequest) (reached []*pb.Reached, _ error) {
	for i, number := range request.Writers {
		_, watermark, err := s.ownersWatermark(rows, Writer{Region: region, Number: number})
		if err != nil {
			return nil, err
		}
		r := &pb.Reached{Sequence: watermark.Last, Sum: uint32(watermark.LastSum), Added: watermark.Added}
		if r.Added == nil && watermark.Last != 0 {
			r.Added = &pb.Added{After: watermark.Last}
		}
		for _, begun := range watermark.Unfinished { // uploads that name their predecessors have one at most
			r.Begun, r.BegunEdits = begun.Sequence, begun.NextEdit
		}
		if i < len(request.Guards) {
			r.Guarded, err = s.hasReceipt(rows, Writer{Region: region, Number: request.GuardWriter}, request.Guards[i])
			if err != nil {
				return nil, err
			}
		}
		reached = append(reached, r)
	}
	return reached, nil
}

func (s *Shard) hasReceipt(rows pebble.Reader, w Writer, sequence uint64) (bool, error) {
	w, watermark, err := s.ownersWatermark(rows, w)
	if err != nil || sequence >= watermark.Last {
		return sequence == watermark.Last && sequence != 0, err
	}
	receipt, err := s.Receipt(w, record.Sequence(sequence))
	return receipt != nil, err
}

// ownersWatermark returns the writer and the watermark of whichever subject owns a writer's number. Only random numbers have owners.
func (s *Shard) ownersWatermark(rows pebble.Reader, w Writer) (Writer, *pb.Watermark, error) {
	watermark := new(pb.Watermark)
	err := seek(rows, s.ownerKey(w), func(owner []byte) error {
		w.Device = string(owner)
		return seek(rows, s.writerKey(w), func(value []byte) error { return proto.Unmarshal(value, watermark) })
	})
	return w, watermark, err
}
