package bubble

import (
	"runtime"
	"sync"
	"testing"
	"time"
)

// With synctest.Test in the place of Test, this crashes the race detector.
func TestTimersThatAreDueFireFromManyGoroutines(t *testing.T) {
	cores := runtime.GOMAXPROCS(0)
	Test(t, func(t *testing.T) {
		began := time.Now()
		var all sync.WaitGroup
		for range 8 {
			all.Go(func() {
				for range 20_000 {
					<-time.After(0)
				}
			})
		}
		all.Wait()
		if passed := time.Since(began); passed != 0 {
			t.Errorf("%v passed, so the time is not virtual", passed)
		}
	})
	if now := runtime.GOMAXPROCS(0); now != cores {
		t.Errorf("the process is left with %d of its %d cores", now, cores)
	}
}
