package store

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/grouplog/grouplog/internal/lab/bubble"
)

// inStorm runs a test on a store whose database is one flush short of a compaction when a storm begins.
func inStorm(t *testing.T, test func(t *testing.T, s *Store, short *atomic.Bool)) {
	bubble.Alone(t, func(t *testing.T) {
		var short atomic.Bool
		s, err := Open(Options{Dir: "store", FS: vfs.NewMem(), Memory: 32 << 20, ShortOfCPU: short.Load})
		must(t, err)
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { s.followStorms(ctx) })
		flushRows(t, s, 7)
		short.Store(true)
		time.Sleep(2 * stormPeriod)
		test(t, s, &short)
		stop()
		running.Wait()
		must(t, s.Close())
	})
}

func flushRows(t *testing.T, s *Store, times int) {
	for range times {
		must(t, errors.Join(s.db.Set([]byte("i00a"), nil, pebble.NoSync), s.db.Set([]byte("i00z"), nil, pebble.NoSync), s.db.Flush()))
	}
}

func wantCompacted(t *testing.T, s *Store, after time.Duration, want bool) {
	t.Helper()
	time.Sleep(after)
	synctest.Wait()
	if level := s.db.Metrics().Levels[0]; level.Sublevels < 8 != want {
		t.Errorf("after %v, %d flushes wait to be compacted", after, level.Sublevels)
	}
}

func TestCompactionsWaitForTheEndOfAStorm(t *testing.T) {
	inStorm(t, func(t *testing.T, s *Store, short *atomic.Bool) {
		flushRows(t, s, 3)
		wantCompacted(t, s, 5*time.Minute, false)
		short.Store(false)
		wantCompacted(t, s, stormLull/2, false)
		wantCompacted(t, s, stormLull, true)
	})
}

func TestCompactionsGoOnUnderALastingLoad(t *testing.T) {
	inStorm(t, func(t *testing.T, s *Store, _ *atomic.Bool) {
		flushRows(t, s, mostHeldFlushes)
		wantCompacted(t, s, 2*stormPeriod, true)
		flushRows(t, s, 8)
		wantCompacted(t, s, 0, true)
	})
	inStorm(t, func(t *testing.T, s *Store, _ *atomic.Bool) {
		flushRows(t, s, 2)
		wantCompacted(t, s, longestHold+stormPeriod, true)
	})
}

func TestAnErasureWaitsForNoStorm(t *testing.T) {
	inStorm(t, func(t *testing.T, s *Store, _ *atomic.Bool) {
		began := time.Now()
		must(t, s.Erase(t.Context()))
		if took := time.Since(began); took > time.Minute {
			t.Errorf("it took %v", took)
		}
	})
}

func TestAScrubSlowsDownInAStormUnlessItIsAwaited(t *testing.T) {
	inStorm(t, func(t *testing.T, s *Store, _ *atomic.Bool) {
		seconds := func() int {
			began := time.Now()
			must(t, newScrub(s).pace(t.Context(), scrubRate))
			return int(time.Since(began).Round(time.Second).Seconds())
		}
		slowed := seconds()
		s.ScrubSince(time.Now())
		if awaited := seconds(); slowed != 10 || awaited != 1 {
			t.Errorf("a second's worth took %d s, and %d s when it was awaited", slowed, awaited)
		}
	})
}
