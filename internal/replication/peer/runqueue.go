package peer

import (
	"runtime/metrics"
	"time"

	"github.com/grouplog/grouplog/internal/base/cores"
)

// A forwarded write wakes four readers of peers' connections, one after another. On a node that is short of CPU each would wait behind
// hundreds of requests. So there they poll their sockets, which puts them first. journal/store-cpu.md has the figures.

const (
	// The queue is long for crowdedMemory after it has had this many goroutines for each core.
	longQueue, crowdedMemory = 8, time.Second
	// Together the readers poll at most once in each pollGap.
	shortestPoll, pollGap = 2 * time.Millisecond, 250 * time.Microsecond
)

// runQueue follows how many goroutines wait for a core.
type runQueue struct {
	runnable [1]metrics.Sample
	longAt   time.Time
}

// pollInterval returns how often each of so many readers should poll, or zero if they should wait.
func (q *runQueue) pollInterval(now time.Time, readers int) time.Duration {
	q.runnable[0].Name = "/sched/goroutines/runnable:goroutines"
	metrics.Read(q.runnable[:])
	if q.runnable[0].Value.Uint64() >= uint64(longQueue*cores.All) {
		q.longAt = now
	}
	if q.longAt.IsZero() || now.Sub(q.longAt) > crowdedMemory {
		return 0
	}
	return max(shortestPoll, time.Duration(readers)*pollGap)
}
