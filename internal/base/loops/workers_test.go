package loops

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/grouplog/grouplog/internal/lab/bubble"
)

func TestWorkersRunAllTasksAtOnceAndKeepOnlyAFewGoroutines(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var group sync.WaitGroup
		done := make(chan struct{})
		w := NewWorkers(3, &group, done)
		for range 2 {
			var running atomic.Int32
			finish := make(chan struct{})
			for range 10 {
				w.Go(func() {
					running.Add(1)
					<-finish
				})
			}
			synctest.Wait()
			if running.Load() != 10 || w.spare.Load() != 3 {
				t.Errorf("%d of 10 tasks run, and %d goroutines are idle", running.Load(), 3-w.spare.Load())
			}
			close(finish)
			synctest.Wait()
			if idle := 3 - w.spare.Load(); idle != 3 {
				t.Errorf("%d goroutines are kept", idle)
			}
		}
		close(done)
		group.Wait()
	})
}
