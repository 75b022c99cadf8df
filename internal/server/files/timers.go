package files

import (
	"context"
	"sync"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
)

// grid is what the package's timers are rounded down to, so that those of all uploads and loops share four wake-ups a second.
const grid = 250 * time.Millisecond

var gridStart = clock.Now()

func onGrid(wait time.Duration) time.Duration { return wait - clock.Since(gridStart)%grid }

// pause waits for about a period, and reports whether ctx is still live.
func pause(ctx context.Context, period time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(onGrid(period)):
	}
	return ctx.Err() == nil
}

// every calls do at each period or a little sooner, until stop has returned.
func every(period time.Duration, do func()) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		for pause(ctx, period) {
			do()
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}
