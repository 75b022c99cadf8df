//go:build race

package bubble

import (
	"runtime"
	"sync"
)

// turn keeps a bubble that ends from giving the cores back while another runs.
var turn sync.Mutex

// serializeTimers relies on the runtime never preempting a timer while it fires.
// The detector still finds races on one core: it looks for missing synchronization, not for accesses that overlap.
func serializeTimers() (undo func()) {
	turn.Lock()
	cores := runtime.GOMAXPROCS(1)
	return func() {
		runtime.GOMAXPROCS(cores)
		turn.Unlock()
	}
}
