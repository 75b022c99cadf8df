package wakeups

import (
	"runtime"
	"runtime/metrics"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/grouplog/grouplog/internal/base/clock"
)

// nap is how long events gather. Each of a request's few hops waits half of it on average.
const nap = 5 * time.Millisecond

// BatchEvents makes a process that runs on one core take its events in batches, until the given time. Whenever no goroutine is ready it
// naps without giving up the core, so that no thread is woken for a packet or a timer, and the batch finds the caches warm.
// It naps only in lulls: lull returns how long it is until the next begins, if this is none, and until it ends.
func BatchEvents(until time.Time, lull func() (begins, ends time.Duration)) {
	ready := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	for clock.Until(until) > 0 {
		begins, ends := lull()
		if begins > 0 {
			time.Sleep(begins)
			continue
		}
		metrics.Read(ready)
		if ready[0].Value.Uint64() > 0 {
			runtime.Gosched()
			continue
		}
		length := unix.NsecToTimespec(int64(min(nap, ends)))
		// The runtime's signal ends the nap if it wants the core for a collection.
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&length)), 0, 0)
		time.Sleep(50 * time.Microsecond) // the scheduler looks at the network only when nothing else is ready
	}
}
