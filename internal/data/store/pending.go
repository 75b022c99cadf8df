package store

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/format/record"
)

// A group has a pending row while it has closed and its children lack snapshots, or while it holds replaced snapshots.
// Most such groups only wait for those to expire. So each is visited when its row is written, and then not before it is due.

// A shard keeps at most this many bytes of replaced snapshots.
const maxRetainedBytes = 256 << 20

// expiry is a time, and a size of the shard's log. It has passed once either has.
type expiry struct {
	unixMilli int64
	logBytes  uint64
}

var never = expiry{math.MaxInt64, math.MaxUint64}

func (e expiry) passed(now time.Time, logBytes uint64) bool {
	return now.UnixMilli() >= e.unixMilli || logBytes > e.logBytes
}

func (e expiry) earliest(other expiry) expiry {
	return expiry{min(e.unixMilli, other.unixMilli), min(e.logBytes, other.logBytes)}
}

// retention is a group's replaced snapshots: their size, and when the first of them may go.
type retention struct {
	bytes uint64
	limit expiry
}

// pendingWork is what a shard knows of its pending rows. The shard's mu guards it.
type pendingWork struct {
	listedAt *Limits // those under which all rows were last read, or nil
	due      map[GroupKey]struct{}
	waiting  map[GroupKey]retention
	bytes    uint64 // of all that are waiting
	next     expiry // no later than any of theirs
}

func newPending() pendingWork {
	return pendingWork{due: map[GroupKey]struct{}{}, waiting: map[GroupKey]retention{}, next: never}
}

func parsePendingKey(k []byte) GroupKey {
	table, rest := splitTableKey(k)
	return GroupKey{parseTable(table), record.GroupID(parseSmall(rest))}
}

func (p *pendingWork) noteRow(k, value []byte) {
	at := parsePendingKey(k)
	if value != nil {
		p.due[at] = struct{}{}
		return
	}
	delete(p.due, at)
	p.set(at, nil)
}

func (p *pendingWork) set(at GroupKey, kept *retention) {
	p.bytes -= p.waiting[at].bytes
	delete(p.waiting, at)
	if kept != nil {
		p.waiting[at], p.bytes, p.next = *kept, p.bytes+kept.bytes, p.next.earliest(kept.limit)
	}
}

func (p *pendingWork) listedUnder(limits *Limits) bool {
	return p.listedAt != nil && *p.listedAt == *limits
}

func (s *Shard) pendingDueLocked() bool {
	p, limits := &s.pending, s.store.limits.Load()
	return !p.listedUnder(limits) || len(p.due) > 0 || p.next.passed(clock.Now(), s.counters.LogBytes) || p.bytes > retainedRoom(limits)
}

func retainedRoom(limits *Limits) uint64 { return min(maxRetainedBytes, limits.ShardLogBytes) }

// maintainPending visits the groups that are due. If the replaced snapshots then take too much room, those go that would expire first.
func (s *Shard) maintainPending(ctx context.Context) error {
	limits := s.store.limits.Load()
	room := retainedRoom(limits)
	groups, err := s.dueGroups(limits)
	for i := 0; i < len(groups) && err == nil; i++ {
		err = s.visitPending(ctx, groups[i], room)
	}
	if err != nil {
		return err
	}
	for _, at := range s.groupsBeyond(room) {
		if err := s.visitPending(ctx, at, 0); err != nil {
			return err
		}
	}
	return nil
}

// dueGroups returns them in order, so that a table's groups come together, and parents before their children.
func (s *Shard) dueGroups(limits *Limits) ([]GroupKey, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	p, now := &s.pending, clock.Now()
	if !p.listedUnder(limits) {
		all, err := s.pendingGroups()
		if err != nil {
			return nil, err
		}
		for _, at := range all {
			p.due[at] = struct{}{}
		}
		p.listedAt = limits
	}
	if p.next.passed(now, s.counters.LogBytes) {
		p.next = never
		for at, kept := range p.waiting {
			if kept.limit.passed(now, s.counters.LogBytes) {
				p.due[at] = struct{}{}
			} else {
				p.next = p.next.earliest(kept.limit)
			}
		}
	}
	return slices.SortedFunc(maps.Keys(p.due), func(a, b GroupKey) int {
		return cmp.Or(compareTables(a.Table, b.Table), cmp.Compare(a.Group, b.Group))
	}), nil
}

// groupsBeyond returns the groups whose replaced snapshots must go for the others' to fit.
func (s *Shard) groupsBeyond(room uint64) []GroupKey {
	s.mu.RLock()
	defer s.mu.RUnlock()
	p := &s.pending
	if p.bytes <= room {
		return nil
	}
	groups := slices.SortedFunc(maps.Keys(p.waiting), func(a, b GroupKey) int {
		return cmp.Compare(p.waiting[a].limit.unixMilli, p.waiting[b].limit.unixMilli)
	})
	count := 0
	for left := p.bytes; left > room; count++ {
		left -= p.waiting[groups[count]].bytes
	}
	return groups[:count]
}

func (s *Shard) visitPending(ctx context.Context, at GroupKey, room uint64) error {
	s.mu.Lock()
	incarnation := s.incarnation
	delete(s.pending.due, at) // a row that is written from now on makes it due again
	s.mu.Unlock()
	s.store.pendingVisits.Add(1)
	kept, err := s.maintainGroup(ctx, at, 0, room)
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.incarnation != incarnation: // the new rows are listed afresh
	case err != nil:
		s.pending.due[at] = struct{}{}
	default:
		s.pending.set(at, kept)
	}
	return err
}

func (s *Shard) pendingGroups() (groups []GroupKey, err error) {
	all := s.key(kindPending)
	err = scan(s.store.db, all, all.end(), func(k, _ []byte) error {
		groups = append(groups, parsePendingKey(k))
		return nil
	})
	return groups, err
}
