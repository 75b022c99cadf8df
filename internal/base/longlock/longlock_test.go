package longlock_test

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/grouplog/grouplog/internal/base/longlock"
	"github.com/grouplog/grouplog/internal/lab/bubble"
)

func TestHoldersSleepInTurn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var mu longlock.Mutex
		var order []int
		var all sync.WaitGroup
		began := time.Now()
		for i := range 3 {
			all.Go(func() {
				mu.Lock()
				defer mu.Unlock()
				time.Sleep(time.Hour)
				order = append(order, i)
			})
			synctest.Wait()
		}
		all.Wait()
		if !slices.Equal(order, []int{0, 1, 2}) || time.Since(began) != 3*time.Hour {
			t.Errorf("they held it in the order %v, for %v in all", order, time.Since(began))
		}
	})
}

func TestOnceHoldsUpLaterCallers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var once longlock.Once
		var all sync.WaitGroup
		calls := 0
		for range 3 {
			all.Go(func() {
				once.Do(func() { time.Sleep(time.Hour); calls++ })
				if calls != 1 {
					t.Errorf("Do returned after %d calls", calls)
				}
			})
		}
		all.Wait()
	})
}
