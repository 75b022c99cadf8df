package store

import (
	"context"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
)

// purgeRows go on with a horizon. Like the history's rows, each replica deletes its own once it has carried it out.
const purgeRows = "trimmed/purge/"

// Purge orders every replica to drop its replaced snapshots, and the log that they keep, once it has trimmed up to the entry's horizon.
// They are there for downloads that resume, but a replica cannot tell those from a new reader's claim to one.
func (e *Entry) Purge() { e.set(e.shard.rowKey(purgeRows).number(uint64(e.Horizon))) }

// purgeOrders lists the horizons of the purges that this replica has yet to carry out.
func (s *Shard) purgeOrders() (horizons []record.Position, err error) {
	all := s.rowKey(purgeRows)
	err = scan(s.store.db, all, all.end(), func(k, _ []byte) error {
		horizons = append(horizons, record.Position(lastNumber(k)))
		return nil
	})
	return horizons, err
}

func (s *Shard) purge(ctx context.Context) error {
	s.mu.RLock()
	incarnation := s.incarnation
	s.mu.RUnlock()
	orders, err := s.purgeOrders()
	orders = slices.DeleteFunc(orders, func(horizon record.Position) bool { return uint64(horizon) > s.trimmedTo.Load() })
	if err != nil || len(orders) == 0 {
		return err
	}
	groups, err := s.pendingGroups()
	for i := 0; i < len(groups) && err == nil; i++ {
		_, err = s.maintainGroup(ctx, groups[i], 0, 0)
	}
	if err != nil {
		return err
	}
	var done writes
	for _, horizon := range orders {
		done.delete(s.rowKey(purgeRows).number(uint64(horizon)))
	}
	s.contents.RLock()
	defer s.contents.RUnlock()
	if s.incarnation != incarnation {
		return ErrGone
	}
	return s.commitLocal(done)
}
