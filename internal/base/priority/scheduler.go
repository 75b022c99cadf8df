package priority

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/base/cores"
)

// shares are the parts of the process's CPU time that the lower classes get however busy it is. A storm's returning tablets need about a tenth at its peak.
var shares = [...]float64{Backlog: 1.0 / 4, Bulk: 1.0 / 16}

// endlessShare is the backlogs' while interactive work has a queue of its own, and so leaves no core idle for as long as that lasts.
// Live devices wait for a backlog's edits as they do for a reconnect's. With a quarter, those waited nearly twice as long (journal/holding.md).
const endlessShare = 1.0 / 2

const (
	// The shares are also of leastCores, so that they do not stand still where other processes leave this one no core.
	leastCores = 1.0 / 32
	// credit is how long a class may save up its share. A busy runtime wakes the dispatcher only every few tens of milliseconds.
	credit = 40 * time.Millisecond
)

// Scheduler gives one node's slices their turns.
type Scheduler struct {
	// Endless, if set before the first use, reports whether interactive work has such a queue. It must not block.
	Endless func() bool

	cores int
	spent func() time.Duration // the CPU time that the shares are of
	idle  func() bool          // waits for a moment, and reports whether a core then has nothing else to do

	mu          sync.Mutex
	queues      [len(shares)]queue
	dispatching bool
}

// A queue is one class's waiting slices, oldest work first.
type queue struct {
	waiting []*slice
	due     time.Duration // what spent will be once its share has paid for the slices so far
}

type slice struct {
	since time.Time
	cost  time.Duration
	turn  chan struct{}
}

// NewScheduler returns a node's scheduler.
func NewScheduler() *Scheduler {
	began := clock.Now()
	spent := func() time.Duration { return cores.Used() + time.Duration(leastCores*float64(clock.Since(began))) }
	return &Scheduler{cores: cores.All, spent: spent, idle: new(probe).idle}
}

// dispatchers counts the process's schedulers that have slices waiting.
var dispatchers atomic.Int32

// Waiting reports whether any of the process's slices waits for its turn.
func Waiting() bool { return dispatchers.Load() > 0 }

// Lag returns the age of a class's oldest work that waits for a turn.
func (s *Scheduler) Lag(class Class) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if waiting := s.queues[class].waiting; len(waiting) > 0 {
		return clock.Since(waiting[0].since)
	}
	return 0
}

func (s *Scheduler) await(ctx context.Context, w work, cost time.Duration) error {
	q, now := &s.queues[w.class], s.spent()
	s.mu.Lock()
	waiter := q.add(w.since, cost)
	s.startDueLocked(now) // on a busy node the dispatcher may be long in coming
	if !s.dispatching && len(q.waiting) > 0 {
		s.dispatching = true
		go s.dispatch()
	}
	s.mu.Unlock()
	return q.await(ctx, waiter, &s.mu)
}

func (q *queue) add(since time.Time, cost time.Duration) *slice {
	waiter := &slice{since, cost, make(chan struct{})}
	at, _ := slices.BinarySearchFunc(q.waiting, since, func(other *slice, since time.Time) int {
		if other.since.After(since) {
			return 1
		}
		return -1
	})
	q.waiting = slices.Insert(q.waiting, at, waiter)
	return waiter
}

// await returns at the waiter's turn, or takes it from the queue, which mu guards.
func (q *queue) await(ctx context.Context, waiter *slice, mu *sync.Mutex) error {
	select {
	case <-waiter.turn:
		return nil
	case <-ctx.Done():
	}
	mu.Lock()
	defer mu.Unlock()
	at := slices.Index(q.waiting, waiter)
	if at < 0 {
		return nil // its turn has come meanwhile, and has been counted
	}
	q.waiting = slices.Delete(q.waiting, at, at+1)
	return ctx.Err()
}

// dispatch ends once nothing waits. It need not learn when a slice has ended: while slices run on all cores, none is idle.
// So one that waits for the disk or for a lock leaves its core to the next.
func (s *Scheduler) dispatch() {
	dispatchers.Add(1)
	defer dispatchers.Add(-1)
	for idle := false; s.release(idle); {
		idle = s.idle()
	}
}

// release starts the slices that their classes' shares pay for, or else the most urgent one if a core is idle. It reports whether any are left.
func (s *Scheduler) release(idle bool) bool {
	now := s.spent()
	s.mu.Lock()
	defer s.mu.Unlock()
	idle = !s.startDueLocked(now) && idle
	s.dispatching = false
	for class := Backlog; class <= Bulk; class++ {
		q := &s.queues[class]
		if idle && len(q.waiting) > 0 {
			s.startLocked(class, now)
			idle = false
		}
		s.dispatching = s.dispatching || len(q.waiting) > 0
	}
	return s.dispatching
}

// startDueLocked starts the slices that their classes' shares pay for, and reports whether there were any.
func (s *Scheduler) startDueLocked(now time.Duration) (started bool) {
	for class := Backlog; class <= Bulk; class++ {
		for q := &s.queues[class]; len(q.waiting) > 0 && q.due < now; started = true {
			s.startLocked(class, now)
		}
	}
	return started
}

// startLocked counts a slice against its class's share. What a class has had of idle cores before is no debt.
func (s *Scheduler) startLocked(class Class, now time.Duration) {
	q := &s.queues[class]
	first := q.waiting[0]
	q.waiting[0], q.waiting = nil, q.waiting[1:]
	saved := min(max(now-q.due, 0), credit*time.Duration(s.cores))
	share := shares[class]
	if class == Backlog && s.Endless != nil && s.Endless() {
		share = endlessShare
	}
	q.due = now - saved + time.Duration(float64(first.cost)/share)
	close(first.turn)
}
