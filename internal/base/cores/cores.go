// Package cores keeps a server on as few cores as its load needs.
//
// Whenever a goroutine becomes ready and a core is spare, the Go runtime wakes a thread to look for it. A server's tasks take
// microseconds, so below one core's worth of load that costs a sixth of its CPU, and scatters its data over the cores' caches.
package cores

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/base/loops"
)

// All is how many cores the process may use. Size parallel work by it: runtime.GOMAXPROCS says only how many are in use now.
var All = runtime.GOMAXPROCS(0)

const (
	period = 100 * time.Millisecond
	// The cores in use are too few if they were busier than crowded.
	crowded = 0.65
	// If a ready goroutine waits for longWait, one core is kept spare. More would not help on a machine that has none to give.
	longWait = 15 * time.Millisecond
	// After calmPeriods without that, they are cut to as few as would have been at most this busy.
	targetLoad  = 0.45
	calmPeriods = 10
	waitPeriods = 32
)

var meanWait atomic.Int64

// Wait returns how long a ready goroutine has waited for a core, on average over Govern's last waitPeriods or so.
func Wait() time.Duration { return time.Duration(meanWait.Load()) }

// Govern sets GOMAXPROCS by the load until ctx ends. used returns the CPU time of the process so far.
// alone is called in each period that has only one core, and may take until its end.
func Govern(ctx context.Context, used func() time.Duration, alone func(until time.Time)) {
	defer runtime.GOMAXPROCS(All)
	g := governor{all: All, inUse: All}
	for before, usedBefore := clock.Now(), used(); ; {
		end := before.Add(loops.OnGrid(period))
		if g.inUse == 1 {
			alone(end)
		}
		select {
		case <-time.After(clock.Until(end)):
		case <-ctx.Done():
			return
		}
		now, usedNow, inUse := clock.Now(), used(), g.inUse
		runtime.Gosched()
		wait := clock.Since(now)
		meanWait.Add(int64(wait-Wait()) / waitPeriods)
		g.observe(float64(usedNow-usedBefore)/float64(now.Sub(before)), wait, gateFilled.Swap(false))
		if g.inUse != inUse {
			runtime.GOMAXPROCS(g.inUse)
		}
		before, usedBefore = now, usedNow
	}
}

type governor struct {
	all, inUse int
	loads      []float64 // of the periods since inUse was last found too few, or judged
}

// observe takes one period's load, in cores, how long a ready goroutine then waited, and whether requests queued for a core.
// The load alone can mislead: it leaves out the time that the kernel, a hypervisor or a page fault takes from a core in use.
func (g *governor) observe(load float64, wait time.Duration, queued bool) {
	if queued || load > crowded*float64(g.inUse) {
		// Cores are added faster than they are taken away, since too many cost only some CPU.
		g.inUse, g.loads = min(4*g.inUse, g.all), g.loads[:0]
		return
	}
	if spare := min(int(load)+2, g.all); wait > longWait && spare >= g.inUse {
		g.inUse, g.loads = spare, g.loads[:0]
		return
	}
	g.loads = append(g.loads, load)
	if len(g.loads) < calmPeriods {
		return
	}
	var mean float64
	for _, load := range g.loads {
		mean += load / calmPeriods
	}
	g.inUse, g.loads = min(g.inUse, int(mean/targetLoad)+1), g.loads[:0]
}
