package store

import (
	"encoding/binary"
	"io"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// A reader of the history that is behind the horizon has missed nothing if its tables had no change there.
// So each trim notes the last change that it takes from each table.
const (
	trimmedTableRows = "trimmed/table/" // table: that position
	trimmedSpanRow   = "trimmed/span"   // the positions, from and through, in which every trim has done so
)

// Trimmed is the last position at which each table changed, in the history that a trim passes.
type Trimmed map[record.Table]record.Position

// Add takes in the next entry of the history.
func (t Trimmed) Add(h *pb.History) {
	for _, change := range h.Changes {
		for _, table := range change.Tables {
			position := record.Position(change.Position)
			if len(table.Calls) > 0 {
				position += record.Position(table.Calls[len(table.Calls)-1])
			}
			t[record.Table{Region: change.Region, Type: table.Type}] = position
		}
	}
}

// Trim raises the horizon, if it is lower. passed must cover the history from the present horizon to the new one.
func (e *Entry) Trim(horizon record.Position, passed Trimmed) error {
	if horizon <= e.Horizon {
		return nil
	}
	from, err := e.shard.trimmedSince(e.Horizon)
	for name, position := range passed {
		if position > e.Horizon {
			e.set(e.shard.rowKey(trimmedTableRows).table(name), binary.AppendUvarint(nil, uint64(position)))
		}
	}
	e.set(e.shard.rowKey(trimmedSpanRow), binary.AppendUvarint(binary.AppendUvarint(nil, uint64(from)), uint64(horizon)))
	e.Horizon = horizon
	return err
}

// trimmedSince returns the position from which all trims up to the horizon have noted their tables. Release 0.1.0 noted none.
func (s *Shard) trimmedSince(horizon record.Position) (record.Position, error) {
	from := horizon
	_, err := s.store.get(s.rowKey(trimmedSpanRow), func(value []byte) error {
		span := record.NewScanner(value)
		if first, last := record.Position(span.Uvarint()), record.Position(span.Uvarint()); last >= horizon {
			from = first
		}
		return span.Err()
	})
	return from, err
}

// Erased returns how much of a table's past this replica no longer sends, and how much none should once it has done its trims.
func (s *Shard) Erased(name record.Table) (done, due *pb.Erased, err error) {
	t, _, err := s.Table(name)
	if err != nil {
		return nil, nil, err
	}
	models := t.NewestModel() - uint32(len(t.models))
	redacted := s.redactedTo.Load()
	done, due = &pb.Erased{Position: s.trimmedTo.Load(), Models: models, Redacted: redacted}, &pb.Erased{Models: models, Redacted: redacted}
	_, err = s.store.get(s.rowKey(trimmedTableRows).table(name), func(value []byte) error {
		due.Position, _ = binary.Uvarint(value)
		return nil
	})
	return done, due, err
}

// Missed reports whether a change after a position, to one of the wanted tables, may have been trimmed.
func (s *Shard) Missed(after record.Position, wanted func(region, typ string) bool) (missed bool, err error) {
	horizon := s.Counters().Horizon
	if after >= horizon {
		return false, nil
	}
	from, err := s.trimmedSince(horizon)
	if err != nil || after < from {
		return true, err
	}
	all := s.rowKey(trimmedTableRows)
	err = scan(s.store.db, all, all.end(), func(k, value []byte) error {
		position, _ := binary.Uvarint(value)
		if name := parseTable(k[len(all):]); record.Position(position) > after && wanted(name.Region, name.Type) {
			missed = true
			return io.EOF
		}
		return nil
	})
	return missed, err
}
