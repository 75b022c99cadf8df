package store

import (
	"maps"
	"slices"
	"sync"
	"time"
)

// How long a replaced snapshot outlives its last use. Starting a small one again costs a tablet little.
const (
	smallSnapshot     = 64 << 10
	keepSmall         = 20 * time.Second
	keepLarge         = 10 * time.Minute
	keepAfterReplaced = 2 * time.Hour
)

// servedTimes remembers when snapshots were last sent, for as long as that matters.
type servedTimes struct {
	mu      sync.Mutex
	times   map[snapshotKey]int64 // Unix ms
	pruneAt int
}

type snapshotKey struct {
	GroupKey
	version uint64
	small   bool
}

func (s *Snapshot) key(group GroupKey) snapshotKey {
	return snapshotKey{group, s.Version, s.Size <= smallSnapshot}
}

func (k snapshotKey) keep() time.Duration {
	if k.small {
		return keepSmall
	}
	return keepLarge
}

// Keep notes that a tablet is to be sent a snapshot, so that it stays on disk for a while once it is replaced.
// It fails with ErrGone if that is too late.
func (s *Shard) Keep(group GroupKey, snapshot *Snapshot) error {
	s.noteServed(group, snapshot)
	t, _, err := s.Table(group.Table)
	if err != nil || snapshot.Size == 0 {
		return err
	}
	if g := t.Group(group.Group); g != nil {
		if stored := g.newest(snapshot.Version); stored != nil && stored.Version == snapshot.Version {
			return nil
		}
	}
	return ErrGone
}

func (s *Shard) noteServed(group GroupKey, snapshot *Snapshot) {
	served, now := &s.store.served, time.Now().UnixMilli()
	served.mu.Lock()
	defer served.mu.Unlock()
	if len(served.times) >= served.pruneAt {
		maps.DeleteFunc(served.times, func(k snapshotKey, at int64) bool { return now-at > k.keep().Milliseconds() })
		served.pruneAt = 2*len(served.times) + 1024
	}
	served.times[snapshot.key(group)] = now
}

// stillWanted reports whether tablets may be resuming a replaced snapshot. patience scales the times above.
func (s *Store) stillWanted(group GroupKey, snapshot *Snapshot, now time.Time, patience float64) bool {
	s.served.mu.Lock()
	served, replaced := time.UnixMilli(s.served.times[snapshot.key(group)]), time.UnixMilli(snapshot.replaced)
	s.served.mu.Unlock()
	if replaced.Before(s.opened) && served.Before(s.opened) {
		served = s.opened
	}
	return now.Sub(served).Seconds() < snapshot.key(group).keep().Seconds()*patience && now.Sub(replaced) < keepAfterReplaced
}

// settle stores a group's new holdings along with rows, less the snapshots and the log that nobody needs any more.
// It returns the bytes of the replaced snapshots that stay. The group must be locked.
func (s *Shard) settle(at GroupKey, g *Group, next holdings, rows *writes, patience float64) (retained uint64, err error) {
	t, _, err := s.Table(at.Table)
	if err != nil {
		return 0, err
	}
	now, superseded := time.Now(), g.Closed() && t.superseded(g)
	all := next.snapshots
	next.snapshots = nil
	pending := g.Closed() && !superseded
	for i, snapshot := range all {
		if i < len(all)-1 || superseded {
			if snapshot.replaced == 0 {
				marked := *snapshot
				snapshot, marked.replaced = &marked, now.UnixMilli()
			}
			if !s.store.stillWanted(at, snapshot, now, patience) {
				s.store.freedBytes.Add(int64(snapshot.Size))
				for n := range snapshot.chunks {
					rows.delete(s.chunkKey(kindChunk, at, snapshot, n))
					rows.delete(s.chunkKey(kindIndex, at, snapshot, n))
				}
				continue
			}
			retained, pending = retained+snapshot.Size, true
		}
		next.snapshots = append(next.snapshots, snapshot)
	}

	// A snapshot that stays keeps the log after it, or a tablet that resumes it could not finish.
	sweep := next.trimmed
	if len(next.snapshots) > 0 {
		sweep = min(sweep, next.snapshots[0].Version)
	}
	next.swept = max(next.swept, sweep)

	if pending && len(*rows) == 0 && next.trimmed == g.trimmed && next.swept == g.swept && slices.Equal(next.snapshots, g.snapshots) {
		return retained, nil // its chore is stored already
	}
	if chore := s.groupKey(kindChore, at.Table, at.Group); pending {
		rows.set(chore)
	} else if g.Closed() || len(g.snapshots) > 1 {
		rows.delete(chore)
	}
	value, err := next.encode()
	if err != nil {
		return 0, err
	}
	rows.set(append(s.groupKey(kindCatalog, at.Table, at.Group), catalogHoldings), value)
	if next.swept > g.swept {
		defer s.noteSwept(at.Table)
	}
	return retained, s.commitLocal(*rows)
}

// superseded reports whether every descendant of a closed group can do without its snapshots. g may be newer than t, which then lacks its children.
func (t *Table) superseded(g *Group) bool {
	seen := map[uint64]bool{} // many paths may lead to one descendant
	for next := slices.Clone(g.Children); len(next) > 0; next = next[1:] {
		child := t.Group(next[0])
		if child == nil || len(child.snapshots) == 0 && !child.Closed() {
			return false
		}
		if len(child.snapshots) == 0 && !seen[child.ID] {
			seen[child.ID], next = true, append(next, child.Children...)
		}
	}
	return true
}
