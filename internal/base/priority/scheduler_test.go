package priority

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/grouplog/grouplog/internal/lab/bubble"
)

// modelled returns the scheduler of a process that uses one whole core, in virtual time. It is idle when the flag says so.
func modelled(idle *atomic.Bool) *Scheduler {
	began := time.Now()
	return &Scheduler{cores: 1, spent: func() time.Duration { return time.Since(began) }, idle: func() bool {
		time.Sleep(time.Millisecond)
		return idle.Load()
	}}
}

// spendShares leaves the classes no share for as long as a test takes.
func spendShares(s *Scheduler) {
	for class := range s.queues {
		s.queues[class].due = time.Hour
	}
}

func TestAnIdleCoreTakesBacklogsBeforeBulkAndTheOldestFirst(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var idle atomic.Bool
		s := modelled(&idle)
		spendShares(s)
		names := []string{"old bulk", "old backlog", "new bulk", "new backlog"}
		var works []context.Context
		for i := range names {
			works = append(works, s.With(t.Context(), []Class{Bulk, Backlog}[i%2]))
			time.Sleep(time.Millisecond)
		}
		started := make(chan string, len(names))
		for i, ctx := range slices.Backward(works) {
			go func() {
				_ = Yield(ctx, time.Second) // nothing ends it
				started <- names[i]
			}()
			synctest.Wait()
		}
		time.Sleep(time.Second)
		if err := Yield(t.Context(), time.Second); err != nil || len(started) > 0 || !Waiting() {
			t.Errorf("on a busy core interactive work got %v, and %d others started", err, len(started))
		}
		idle.Store(true)
		got := []string{<-started, <-started, <-started, <-started}
		if want := []string{"old backlog", "new backlog", "old bulk", "new bulk"}; !slices.Equal(got, want) {
			t.Errorf("they started in the order %q", got)
		}
	})
}

func TestEachClassGetsItsShareOfBusyCoresWhateverItHadOfIdleOnes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var idle atomic.Bool
		s := modelled(&idle)
		ctx, stop := context.WithCancel(t.Context())
		var had [Bulk + 1]atomic.Int64 // ms
		var all sync.WaitGroup
		for _, class := range []Class{Backlog, Backlog, Bulk, Bulk} {
			all.Go(func() {
				for ctx := s.With(ctx, class); Yield(ctx, 2*time.Millisecond) == nil; {
					had[class].Add(2)
				}
			})
		}
		idle.Store(true)
		time.Sleep(time.Minute)
		idle.Store(false)
		had[Backlog].Store(0)
		had[Bulk].Store(0)
		time.Sleep(16 * time.Second)
		stop()
		all.Wait()
		for class, want := range map[Class]int64{Backlog: 4000, Bulk: 1000} {
			if got := had[class].Load(); got < want*98/100 || got > want*102/100 {
				t.Errorf("class %d had %d ms of 16 s, not %d", class, got, want)
			}
		}
		time.Sleep(time.Second)
		if Waiting() {
			t.Error("the dispatcher has outlasted the slices")
		}
	})
}

func TestAWaitWithinALimitLeavesNothingBehind(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := modelled(new(atomic.Bool))
		spendShares(s)
		began := time.Now()
		if YieldWithin(s.With(t.Context(), Backlog), time.Millisecond, time.Second) || time.Since(began) != time.Second {
			t.Errorf("it had its turn, or ended after %v", time.Since(began))
		}
		time.Sleep(time.Second)
		if Waiting() {
			t.Error("it is still in the queue")
		}
	})
}

func TestASliceWaitsUntilTheProcessHasNothingElseToRun(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	s := NewScheduler()
	spendShares(s)
	var left atomic.Int64
	left.Store(200)
	for range 3 {
		go func() {
			for left.Add(-1) > 0 {
				for began := time.Now(); time.Since(began) < time.Millisecond; {
				}
				runtime.Gosched()
			}
		}()
	}
	if err := Yield(s.With(t.Context(), Bulk), time.Millisecond); err != nil || left.Load() > 0 {
		t.Errorf("got %v with %d ms of other work ready to run", err, left.Load())
	}
}

func TestTurnsGoToTheOldestWork(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, turns, order := NewScheduler(), NewTurns(1), make(chan time.Duration, 3)
		_ = turns.Acquire(t.Context()) // one is free
		gone, leave := context.WithCancel(t.Context())
		for age, ctx := range map[time.Duration]context.Context{0: t.Context(), time.Minute: t.Context(), time.Hour: gone} {
			go func() {
				if turns.Acquire(s.WithAge(ctx, Bulk, age)) == nil {
					order <- age
					turns.Release()
				}
			}()
		}
		synctest.Wait()
		leave()
		synctest.Wait()
		turns.Release()
		if first, second := <-order, <-order; first != time.Minute || second != 0 {
			t.Errorf("work of %v went before work of %v", first, second)
		}
	})
}

func TestBacklogsGetHalfBesideAnEndlessQueue(t *testing.T) {
	for endless, want := range map[bool]time.Duration{false: 40 * time.Second, true: 20 * time.Second} {
		bubble.Test(t, func(t *testing.T) {
			s, began := modelled(new(atomic.Bool)), time.Now()
			s.Endless = func() bool { return endless }
			for range 1000 {
				_ = Yield(s.With(t.Context(), Backlog), 10*time.Millisecond) // the context outlasts it
			}
			if took := time.Since(began); (took - want).Abs() > time.Second {
				t.Errorf("ten seconds of work took %v, not %v", took, want)
			}
			time.Sleep(time.Second)
		})
	}
}
