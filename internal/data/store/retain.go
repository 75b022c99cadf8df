package store

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/format/record"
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
	version record.Version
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

func (s *Shard) noteServed(group GroupKey, snapshot *Snapshot) {
	served, now := &s.store.served, clock.Now().UnixMilli()
	served.mu.Lock()
	defer served.mu.Unlock()
	if len(served.times) >= served.pruneAt {
		maps.DeleteFunc(served.times, func(k snapshotKey, at int64) bool { return now-at > k.keep().Milliseconds() })
		served.pruneAt = 2*len(served.times) + 1024
	}
	served.times[snapshot.key(group)] = now
}

// wantedUntil returns until when tablets may be resuming a replaced snapshot, unless it is sent again.
// What was sent before the store was opened is unknown, so one that may have been counts as sent then.
func (s *Store) wantedUntil(group GroupKey, snapshot *Snapshot, fromEarlierRelease bool) (unixMilli int64) {
	s.served.mu.Lock()
	served, replaced := time.UnixMilli(s.served.times[snapshot.key(group)]), time.UnixMilli(snapshot.replaced)
	s.served.mu.Unlock()
	mayHaveBeenSent := fromEarlierRelease || replaced.Before(s.opened) || !snapshot.builtHere && !snapshot.key(group).small
	if mayHaveBeenSent && served.Before(s.opened) {
		served = s.opened
	}
	longest := keepAfterReplaced
	if period := s.limits.Load().ErasePeriod; period > 0 {
		longest = min(longest, period/2) // it holds overwritten values
	}
	return min(served.Add(snapshot.key(group).keep()).UnixMilli(), replaced.Add(longest).UnixMilli())
}

// settle stores a group's new local state, less the snapshots and the log that nobody needs any more.
// The replaced snapshots that stay take at most room. It returns nil unless the group still has work pending. The group must be locked.
func (s *Shard) settle(at GroupKey, g *Group, next localState, room uint64) (*retention, error) {
	t, _, err := s.Table(at.Table)
	if err != nil {
		return nil, err
	}
	now, superseded := clock.Now(), g.Closed() && t.superseded(g)
	all := next.snapshots
	next.snapshots = nil
	pending, kept := g.Closed() && !superseded, &retention{limit: never}
	if pending {
		kept.limit = expiry{} // its children have yet to be compacted
	}
	logBytes, logLimit := s.Counters().LogBytes, s.store.limits.Load().ShardLogBytes
	for i, snapshot := range slices.Backward(all) {
		if i < len(all)-1 || superseded {
			if snapshot.replaced == 0 {
				marked := *snapshot
				snapshot, marked.replaced = &marked, now.UnixMilli()
			}
			limit := expiry{s.store.wantedUntil(at, snapshot, !snapshot.Coded && s.Upgraded()), never.logBytes}
			if snapshot.Version < next.trimmed { // it alone keeps some log
				limit.logBytes = snapshot.shardLogBytes + min(logLimit, never.logBytes-snapshot.shardLogBytes)
			}
			if room == 0 || snapshot.Size > room-kept.bytes || limit.passed(now, logBytes) {
				s.store.freedBytes.Add(int64(snapshot.Size))
				continue
			}
			kept.bytes, kept.limit, pending = kept.bytes+snapshot.Size, kept.limit.earliest(limit), true
		}
		next.snapshots = append(next.snapshots, snapshot)
	}
	slices.Reverse(next.snapshots)
	if !pending {
		kept = nil
	}

	// A snapshot that stays keeps the log after it, or a tablet that resumes it could not finish.
	sweep := next.trimmed
	if len(next.snapshots) > 0 {
		sweep = min(sweep, next.snapshots[0].Version)
	} else if g.Closed() && !superseded {
		sweep = 0 // a descendant is still built from its parents and all of its log
	}
	next.swept = max(next.swept, sweep)

	if pending && next.trimmed == g.trimmed && next.swept == g.swept && slices.Equal(next.snapshots, g.snapshots) {
		return kept, nil // its pending row is stored already
	}
	var rows writes
	if err := s.setLocalState(&rows, at, &next); err != nil {
		return nil, err
	}
	if next.swept > g.swept {
		defer s.uncacheSwept(t, at.Group, next.swept)
	}
	if next.swept > g.swept || len(next.snapshots) < len(all) && len(t.models) > 1 || superseded {
		defer s.noteUnswept(at.Table)
	}
	return kept, s.commitSettled(at, g, rows, pending)
}

// commitSettled stores rows, and whether the group has work pending. A group's lock does not keep an entry from closing it,
// and the pending row which that entry sets must stay.
func (s *Shard) commitSettled(at GroupKey, seen *Group, rows writes, pending bool) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	resident, err := s.loadLocked(at.Table)
	if err != nil {
		return err
	}
	now, pendingKey := resident.current.Group(at.Group), s.groupKey(kindPending, at.Table, at.Group)
	switch {
	case now == nil:
		return ErrGone // it has been forgotten meanwhile
	case pending:
		rows.set(pendingKey)
	case seen.Closed() || !now.Closed() && len(seen.snapshots) > 1:
		rows.delete(pendingKey)
	}
	return s.commitLocked(rows)
}

// superseded reports whether every descendant of a closed group can do without its snapshots. g may be newer than t, which then lacks its children.
func (t *Table) superseded(g *Group) bool {
	seen := map[record.GroupID]bool{} // many paths may lead to one descendant
	for next := slices.Clone(g.Children); len(next) > 0; next = next[1:] {
		child := t.Group(next[0])
		if child == nil && next[0] <= t.LastGroup() {
			continue // it was superseded before it was forgotten
		}
		if child == nil || len(child.snapshots) == 0 && !child.Closed() {
			return false
		}
		if len(child.snapshots) == 0 && !seen[child.ID] {
			seen[child.ID], next = true, append(next, child.Children...)
		}
	}
	return true
}
