package store

import (
	"encoding/binary"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
)

// Applying an entry leaves its blocks and heads in memory. A checkpoint writes all that a shard has gathered, a page and a row of heads for
// each table, together with the index from which Raft replays after a crash. The entry's other rows are stored at once. They may so
// get ahead of the checkpoint, which is harmless, since replay writes them again and nothing reads a replica that is behind.

// Past this much a shard is checkpointed whatever the others hold, so that no checkpoint holds up its readers for long.
const maxUnsavedBytes = 8 << 20

// saved is the state row.
type saved struct {
	format   uint64
	applied  uint64
	counters Counters
	// ahead is the highest entry that stored lineage or snapshots reflect. Until replay reaches it, the tables do not add up and get no maintenance.
	ahead uint64
}

func (s *Shard) setState(rows *writes, state saved) {
	rows.set(s.key(kindState), binary.AppendUvarint(state.counters.append(binary.AppendUvarint([]byte{byte(state.format)}, state.applied)), state.ahead))
}

func (s *Shard) loadState() error {
	s.saved = saved{format: firstFormat}
	_, err := s.store.get(s.key(kindState), func(value []byte) error {
		r := record.NewScanner(value)
		format := r.Uvarint()
		if err := checkFormat(format); err != nil {
			return err
		}
		s.saved = saved{format, r.Uvarint(), readCounters(&r), r.Uvarint()}
		return r.Err()
	})
	s.format, s.applied, s.counters, s.pending = s.saved.format, s.saved.applied, s.saved.counters, newPending()
	s.durable.Store(s.applied)
	s.changes.restart(s.applied)
	s.noMoves.Store(false)
	s.noLocks.Store(false)
	s.noPurges.Store(false)
	s.emptyPrefixes = nil
	s.noTrimOverdue.Store(false)
	s.noRedactions.Store(false)
	s.noRedactionOverdue.Store(false)
	s.forgetUnsavedLocked()
	return err
}

func (s *Shard) forgetUnsavedLocked() {
	s.store.unsavedBytes.Add(-s.unsavedBytes)
	s.unsaved, s.unsavedBytes = map[record.Table]*residentTable{}, 0
}

// checkpointDueLocked makes room when the store's budget is spent, at the cost of the shards that hold more than their share of it.
func (s *Shard) checkpointDueLocked() bool {
	total := s.store.unsavedBytes.Load()
	return s.unsavedBytes > maxUnsavedBytes || total > s.store.options.Memory/6 && s.unsavedBytes*s.store.shardCount.Load() >= total
}

func (s *Shard) checkpointLocked() error {
	if s.saved.applied == s.applied {
		return nil
	}
	var rows writes
	pages := pageWriter{shard: s, rows: &rows}
	defer pages.held.release()
	tables := make(map[*residentTable]*Table, len(s.unsaved))
	for _, resident := range s.unsaved {
		editor := editTable(resident.current)
		pages.table = editor.Table
		slices.Sort(resident.unsaved)
		for _, id := range resident.unsaved {
			g := editor.editGroup(id)
			g.unsaved = false
			if err := pages.add(g); err != nil {
				return err
			}
		}
		if err := pages.end(); err != nil {
			return err
		}
		for i, id := range resident.unsaved {
			if bucket := (id - 1) / bucketSize; i == 0 || bucket != (resident.unsaved[i-1]-1)/bucketSize {
				rows.set(s.bucketKey(editor.Name, uint64(bucket)), encodeHeads(editor.buckets[bucket]))
			}
		}
		tables[resident] = editor.Table
	}
	state := saved{s.format, s.applied, s.counters, s.saved.ahead}
	s.setState(&rows, state)
	if err := s.store.write(rows, s.filterRowsLocked(state)); err != nil {
		return err
	}
	s.filterSavedLocked()
	for resident, table := range tables {
		resident.current, resident.unsaved = table, nil
	}
	s.saved = state
	s.forgetUnsavedLocked()
	return nil
}

// encodeHeads returns each group's head and last page.
func encodeHeads(groups []*Group) []byte {
	value := make([]byte, 0, 24*len(groups))
	for _, g := range groups {
		value = binary.AppendUvarint(g.append(value), g.page)
	}
	return value
}

// Flush makes everything applied so far durable.
func (s *Shard) Flush() error {
	s.mu.RLock()
	applied := s.applied
	s.mu.RUnlock()
	// All shards are asked at once. The first checkpoints them all, so that one flush of the database serves the others too.
	s.store.flushMu.Lock()
	defer s.store.flushMu.Unlock()
	if s.durable.Load() >= applied {
		return nil
	}
	return s.store.flushLocked()
}

func (s *Store) flush() error {
	s.flushMu.Lock()
	defer s.flushMu.Unlock()
	return s.flushLocked()
}

func (s *Store) flushLocked() error {
	type reached struct{ applied, incarnation uint64 }
	shards := map[*Shard]reached{}
	for _, shard := range s.allShards() {
		shard.mu.Lock()
		shards[shard] = reached{shard.applied, shard.incarnation}
		err := shard.checkpointLocked()
		shard.mu.Unlock()
		if err != nil {
			return err
		}
	}
	if err := s.db.Flush(); err != nil {
		return err
	}
	for shard, at := range shards {
		shard.mu.RLock()
		if shard.incarnation == at.incarnation {
			shard.durable.Store(at.applied)
		}
		shard.mu.RUnlock()
	}
	return nil
}

// commitAfterCheckpoint deletes rows that applied entries needed. The checkpoint comes first, so that no crash replays those entries without them.
func (s *Shard) commitAfterCheckpoint(rows writes) error {
	if len(rows) == 0 {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.checkpointLocked(); err != nil {
		return err
	}
	return s.commitLocked(rows)
}
