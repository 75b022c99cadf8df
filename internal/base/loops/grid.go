package loops

import (
	"context"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
)

// Most of an idle node's CPU goes to waking up. So periodic work is due on multiples of grid by the wall clock, where it shares one
// wake-up with the node's other loops, and with its peers' messages. A wrong clock costs only that saving.
const grid = 100 * time.Millisecond

// OnGrid changes a wait by at most half of grid, so that it ends on it. It leaves a shorter wait than grid alone.
func OnGrid(wait time.Duration) time.Duration {
	if wait < grid {
		return wait
	}
	end := clock.Now().Add(wait).Round(0)
	return wait + end.Round(grid).Sub(end)
}

// Rest is Sleep between the rounds of periodic work.
func Rest(ctx context.Context, period time.Duration) bool { return Sleep(ctx, OnGrid(period)) }

// Ticker is like a time.Ticker, on the grid.
type Ticker struct {
	period time.Duration
	timer  *time.Timer
}

// NewTicker returns a ticker whose first tick comes in about a period.
func NewTicker(period time.Duration) *Ticker { return &Ticker{period, time.NewTimer(OnGrid(period))} }

// Wait returns at the next tick, or when sooner receives, which may be nil. It reports whether ctx is still live.
func (t *Ticker) Wait(ctx context.Context, sooner <-chan struct{}) bool {
	select {
	case <-ctx.Done():
		return false
	case <-t.timer.C:
		t.timer.Reset(OnGrid(t.period))
	case <-sooner:
	}
	return true
}
