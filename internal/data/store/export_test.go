package store

import (
	"context"
	"errors"

	"github.com/grouplog/grouplog/internal/format/record"
)

// TrimAlone is the part of a pass that trims, as when groups have closed since that pass did its pending work.
func (s *Shard) TrimAlone(ctx context.Context) error { return s.trim(ctx) }

// DropReplaced drops a group's replaced snapshots, and calls meanwhile once it has read the group.
func (s *Shard) DropReplaced(at GroupKey, meanwhile func()) error {
	_, g, unlock, err := s.lockGroup(at)
	if err != nil {
		return err
	}
	defer unlock()
	meanwhile()
	_, err = s.settle(at, g, *g.localState, 0)
	return err
}

// CachedRecordBytes returns the size of the cache of records that are slow to find.
func (s *Store) CachedRecordBytes() uint64 {
	size := s.records.large.WeightedSize()
	for i := range s.records.parts {
		size += uint64(len(s.records.parts[i].blocks)) * recordBlockBytes
	}
	return size
}

// HeldByReplay returns the decoded bytes that a search for a record holds at once, in a group that has no snapshot.
func (s *Shard) HeldByReplay(t *Table, g *Group, id string) (int, error) {
	f := new(finder)
	if err := f.search(s, t, g, g.Start, g.Version, id); err != nil {
		return 0, err
	}
	_, _, err := f.replay(s, t, id)
	return len(f.plain), err
}

// PassesFilter reports whether looking the id up would read the database.
func (s *Shard) PassesFilter(t record.Table, id string) bool { return s.mayHave(s.placeKey(t, id)) }

// RefillFilter makes the key filter anew, and calls meanwhile once it has read the stored keys.
func (s *Shard) RefillFilter(meanwhile func()) error {
	s.filter.Store(nil)
	f, err := s.beginFilter()
	if err == nil {
		err = s.fillFilter(context.Background(), f, func() {})
	}
	meanwhile()
	return errors.Join(err, s.endFilter(f, err == nil))
}

// PendingVisits returns how often a group has been visited for its pending row.
func (s *Store) PendingVisits() int64 { return s.pendingVisits.Load() }

// NoteServed is as if a snapshot of a table's first group had been sent.
func (s *Shard) NoteServed(name record.Table, version record.Version) {
	t, _, _ := s.Table(name)
	s.noteServed(GroupKey{name, 1}, t.Group(1).Snapshot(version))
}

// ForgetFilter leaves the stored filter as a release that knows of none would.
func (s *Shard) ForgetFilter() { s.filter.Store(nil) }

// StoredFilterHashes counts the bytes of hashes that lie beside the stored filter's words.
func (s *Shard) StoredFilterHashes() (size int, _ error) {
	err := scan(s.store.db, s.key(kindFilterKeys).number(0), s.key(kindFilterKeys).end(), func(_, value []byte) error {
		size += len(value)
		return nil
	})
	return size, err
}

// RewriteFilter stores the filter's words again, and calls meanwhile between some of them.
func (s *Shard) RewriteFilter(meanwhile func()) error {
	s.filter.Load().hashes = len(s.filter.Load().words)
	return s.storeFilter(context.Background(), meanwhile)
}

// LoadFilter reads the stored filter, as a start does.
func (s *Shard) LoadFilter() error { return s.loadFilter(s.filterRoom(nil)) }

// FillFiltersFlushing fills and stores the filters, and flushes the database at each step, as it may do by itself.
func (s *Store) FillFiltersFlushing() (err error) {
	failure := s.fillFilters(context.Background(), func() { err = errors.Join(err, s.db.Flush()) })
	return errors.Join(failure, err)
}

// Reload reads a table from the database again.
func (s *Shard) Reload(name record.Table) *Table {
	s.store.tables.InvalidateAll()
	t, _, _ := s.Table(name)
	return t
}
