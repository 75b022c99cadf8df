package store

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// purgeRows go on with a horizon. Like the history's rows, each replica deletes its own once it has carried it out.
const purgeRows = "trimmed/purge/"

// Purge orders every replica to drop its replaced snapshots, and the log that they keep, once it has trimmed up to the entry's horizon.
// They are there for downloads that resume, but a replica cannot tell those from a new reader's claim to one.
// Those stay whose values are all in the group as it was at the horizon, or later.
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
	if s.noPurges.Load() {
		return nil
	}
	s.mu.RLock()
	incarnation := s.incarnation
	orders, err := s.purgeOrders()
	s.noPurges.Store(len(orders) == 0 && err == nil)
	s.mu.RUnlock()
	orders = slices.DeleteFunc(orders, func(horizon record.Position) bool { return uint64(horizon) > s.trimmedTo.Load() })
	if err != nil || len(orders) == 0 {
		return err
	}
	groups, err := s.pendingGroups()
	for i := 0; i < len(groups) && err == nil; i++ {
		if !s.onlyAdded(ctx, groups[i]) {
			_, err = s.maintainGroup(ctx, groups[i], 0, 0)
		}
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

// mostCompared bounds the updates that onlyAdded holds, in bytes.
const mostCompared = 4 << 20

var errRemoves = errors.New("an update may remove a value")

// onlyAdded reports whether a group is known to have had, where its log is trimmed, every value of its oldest snapshot and the log between.
func (s *Shard) onlyAdded(ctx context.Context, at GroupKey) bool {
	t, g, err := s.group(ctx, at)
	if err != nil || g.Closed() || len(g.snapshots) < 2 {
		return false
	}
	oldest := g.snapshots[0]
	if oldest.Version >= g.trimmed {
		return true
	}
	log, err := s.Log(t, g, oldest.Version, g.trimmed, mostCompared)
	if err != nil {
		return false
	}
	updates, size := map[string][]record.Update{}, 0
	err = log.Versions(func(version []record.Update) error {
		for _, u := range version {
			updates[u.ID], size = append(updates[u.ID], u), size+u.Size()
			if u.Op == record.Delete || size > mostCompared {
				return errRemoves
			}
		}
		return nil
	})
	if err != nil {
		return false
	}
	before, err := s.recordsOver(t, g, oldest, oldest.Version)
	if err == nil {
		err = before.eachRecord(g.Range, func(key record.Key) bool { return updates[key.ID()] != nil }, func(r record.Record) error {
			defer delete(updates, r.Key.ID())
			return checkOnlyAdds(r, updates[r.Key.ID()])
		})
	}
	for _, created := range updates {
		err = cmp.Or(err, checkOnlyAdds(record.Record{}, created))
	}
	return err == nil
}

func checkOnlyAdds(r record.Record, updates []record.Update) error {
	for _, u := range updates {
		next := u.Apply(r)
		if r.Exists() && r.Key != next.Key {
			return errRemoves
		}
		for f := range next.Body.Diff(r.Body).Fields() { // what would undo the update
			if f.Kind != pb.Field_ABSENT {
				return errRemoves
			}
		}
		r = next
	}
	return nil
}
