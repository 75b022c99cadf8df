package store

import (
	"context"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/base/longlock"
	"github.com/grouplog/grouplog/internal/base/loops"
)

// A storm lasts minutes, and every CPU-second in it makes tablets wait. So while the node is short of CPU, the database begins no
// compaction and the scrub slows down. journal/store-cpu.md has the figures.

const (
	stormPeriod = time.Second
	// A storm is over once the node has had CPU to spare for this long.
	stormLull = 10 * time.Second
	// Each flush that waits to be compacted slows reads. Past either bound the load counts as lasting, and compactions go on.
	mostHeldFlushes, longestHold = 8, 10 * time.Minute
)

// storm follows the node's load.
type storm struct {
	began, seen time.Time
	flushes     int64 // the database's when it began
}

// observe reports whether a storm is on, and whether compactions wait for its end.
func (s *storm) observe(now time.Time, short bool, flushes int64) (on, holds bool) {
	on = !s.seen.IsZero() && now.Sub(s.seen) < stormLull
	if short && !on {
		s.began, s.flushes, on = now, flushes, true
	}
	if short {
		s.seen = now
	}
	return on, on && now.Sub(s.began) < longestHold && flushes-s.flushes < mostHeldFlushes
}

func (s *Store) followStorms(ctx context.Context) {
	if s.options.ShortOfCPU == nil {
		return
	}
	defer s.compactions.hold(false)
	var state storm
	loops.Every(ctx, stormPeriod, nil, func(context.Context) {
		on, holds := state.observe(clock.Now(), s.options.ShortOfCPU(), s.flushes.Load())
		s.inStorm.Store(on)
		s.compactions.hold(holds && !s.nearlyFull())
	})
}

// compactionGate is the database's pebble.CompactionScheduler. It allows as many compactions as the database asks for, unless it is held.
type compactionGate struct {
	db       pebble.DBForCompaction
	granting longlock.Mutex // held while the database is called, which mu must not be

	mu           sync.Mutex
	running      int
	awaited      int // callers who need compactions done, whatever the load
	held, closed bool
}

func (g *compactionGate) hold(held bool) {
	g.change(func() { g.held = held })
}

// keepOpen overrides any hold until done is called.
func (g *compactionGate) keepOpen() (done func()) {
	g.change(func() { g.awaited++ })
	return func() { g.change(func() { g.awaited-- }) }
}

// change runs f under the lock, and then begins the compactions that are waiting and allowed.
func (g *compactionGate) change(f func()) {
	g.mu.Lock()
	f()
	g.mu.Unlock()
	g.granting.Lock()
	defer g.granting.Unlock()
	// A compaction counts only once it has begun. Otherwise TrySchedule could refuse one that nothing would then come back for.
	for g.take(0) {
		if waiting, _ := g.db.GetWaitingCompaction(); !waiting || !g.db.Schedule(g) {
			return
		}
		g.mu.Lock()
		g.running++
		g.mu.Unlock()
	}
}

// take reports whether another compaction is allowed, and if so counts so many as running.
func (g *compactionGate) take(count int) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.closed || g.held && g.awaited == 0 || g.running >= g.db.GetAllowedWithoutPermission() {
		return false
	}
	g.running += count
	return true
}

func (g *compactionGate) Register(_ int, db pebble.DBForCompaction) { g.db = db }

func (g *compactionGate) Unregister() { g.change(func() { g.closed = true }) }

func (g *compactionGate) TrySchedule() (bool, pebble.CompactionGrantHandle) { return g.take(1), g }

func (g *compactionGate) Done() { g.change(func() { g.running-- }) }

// A higher allowance takes effect when the next compaction ends, or at the next hold.
func (*compactionGate) UpdateGetAllowedWithoutPermission()                {}
func (*compactionGate) Started()                                          {}
func (*compactionGate) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*compactionGate) CumulativeStats(pebble.CompactionGrantHandleStats) {}
