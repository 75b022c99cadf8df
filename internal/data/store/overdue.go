package store

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/replication/replica"
)

// An operator is told that a trim is done once every node within reach has carried it out. The others learn of it as they catch up,
// and until they have carried it out too they would hand a new reader what was to be removed.

// reportedTrimRow holds the highest horizon of such a trim.
const reportedTrimRow = "trimmed/reported"

var errTrimOverdue = fmt.Errorf("this replica has yet to carry out a trim: %w", ErrGone)

// ReportTrim notes that the operator is about to be told of a trim and purge up to a horizon.
func (e *Entry) ReportTrim(horizon record.Position) error {
	before, err := e.shard.reportedTrim()
	e.set(e.shard.rowKey(reportedTrimRow), binary.AppendUvarint(nil, uint64(max(before, horizon))))
	return err
}

func (s *Shard) reportedTrim() (horizon record.Position, _ error) {
	_, err := s.store.get(s.rowKey(reportedTrimRow), func(value []byte) error {
		row := record.NewScanner(value)
		horizon = record.Position(row.Uvarint())
		return row.Err()
	})
	return horizon, err
}

// CheckTrims fails with ErrGone while this replica has yet to carry out a trim or a redaction that has been reported as done.
// Call it before handing out a group's log or snapshots.
func (s *Shard) CheckTrims() error {
	if err := s.CheckRedactions(); err != nil || s.noTrimOverdue.Load() {
		return err
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	horizon, err := s.reportedTrim()
	if err != nil {
		return err
	}
	horizon = min(horizon, s.counters.Horizon) // a replica trims no further
	trimmed, err := s.Trimmed(horizon)
	if err != nil {
		return err
	}
	orders, err := s.purgeOrders()
	if err != nil {
		return err
	}
	if !trimmed || slices.ContainsFunc(orders, func(order record.Position) bool { return order <= horizon }) {
		return errTrimOverdue
	}
	s.noTrimOverdue.Store(true)
	return nil
}

// BackupSnapshot is RaftSnapshot, unless CheckTrims fails. A backup would keep what was to be removed.
func (s *Shard) BackupSnapshot() (replica.RaftSnapshot, error) {
	if err := s.CheckTrims(); err != nil {
		return nil, err
	}
	return s.RaftSnapshot()
}
