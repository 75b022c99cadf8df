package cores

import (
	"runtime"
	"sync/atomic"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
)

// gateFilled says that over gateCrowd requests for each core have been at the gates at once, since the governor last looked.
var gateFilled atomic.Bool

const gateCrowd = 8

var atGates atomic.Int64

// gatePasses have waited for gateTime, in nanoseconds, since GateWait was last called.
var gatePasses, gateTime atomic.Int64

// GateWait returns the mean wait at all gates since the last call. A few late requests are no queue, so they count for less.
func GateWait() time.Duration {
	const fewest = 16
	return time.Duration(gateTime.Swap(0) / max(gatePasses.Swap(0), fewest))
}

// A Gate keeps the scheduler's queue short. Go has no priorities, so a Raft message or a keepalive waits behind every
// request that is ready to run, and hundreds of those make a busy server look dead to its peers.
//
// Requests wait here instead. Only a few of them stand in the scheduler's queue at a time, so they start as fast as the
// cores get through them. On a server with cores to spare nobody waits.
type Gate chan struct{}

// NewGate returns a gate. On a saturated node the scheduler's queue is as long as all that follows from the requests in the gates,
// and every hop of Raft waits for that. So a gate is only wide enough to leave them much of the time beside background work, which runs for 10 ms at a turn.
func NewGate() Gate { return make(Gate, max(2*All, 4)) }

// Pass returns once the callers that came before have had their turn on a core.
func (g Gate) Pass() {
	defer atGates.Add(-1)
	if atGates.Add(1) > gateCrowd*int64(All) {
		gateFilled.Store(true)
	}
	came := clock.Now()
	g <- struct{}{}
	runtime.Gosched()
	<-g
	gatePasses.Add(1)
	gateTime.Add(int64(clock.Since(came)))
}
