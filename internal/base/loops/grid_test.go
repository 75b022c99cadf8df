package loops

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/grouplog/grouplog/internal/lab/bubble"
)

func TestLoopsThatStartApartWakeTogetherAndKeepTheirPeriod(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		wakes := make([][]time.Time, 7)
		for i := range wakes {
			time.Sleep(13 * time.Millisecond)
			go Every(ctx, time.Second, nil, func(context.Context) {
				wakes[i] = append(wakes[i], time.Now())
				Sleep(ctx, 70*time.Millisecond)
			})
		}
		time.Sleep(10*time.Second + 2*grid)
		cancel()
		synctest.Wait()
		for _, times := range wakes {
			if len(times) != 10 || times[9].Sub(times[0]) != 9*time.Second || !times[9].Equal(times[9].Truncate(grid)) {
				t.Errorf("a loop woke at %v", times)
			}
		}
	})
}
