package peer

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/base/cores"
)

func TestReadersPollOnlyWhileManyGoroutinesWaitForACore(t *testing.T) {
	var q runQueue
	var crowd sync.WaitGroup
	var done atomic.Bool
	now := time.Now()
	calm := q.pollInterval(now, 9)
	for range 4 * longQueue * cores.All {
		crowd.Go(func() {
			for !done.Load() {
				runtime.Gosched()
			}
		})
	}
	few, many := q.pollInterval(now, 4), q.pollInterval(now, 100)
	done.Store(true)
	crowd.Wait()
	soon, later := q.pollInterval(now.Add(crowdedMemory/2), 4), q.pollInterval(now.Add(2*crowdedMemory), 4)
	if calm != 0 || few != shortestPoll || many != 100*pollGap || soon != shortestPoll || later != 0 {
		t.Errorf("they poll every %v before a crowd, %v and %v in it, and %v and %v after it", calm, few, many, soon, later)
	}
}
