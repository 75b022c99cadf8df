// Package loops has the waits that background loops share.
package loops

import (
	"context"
	"time"
)

// Sleep reports whether the time passed before ctx ended.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// Signal wakes the loop that receives from a channel with room for one, unless it has been woken already.
func Signal(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}

// Every calls do at each period, and whenever sooner receives, until ctx ends. sooner may be nil.
func Every(ctx context.Context, period time.Duration, sooner <-chan struct{}, do func(context.Context)) {
	for ticker := NewTicker(period); ticker.Wait(ctx, sooner); {
		do(ctx)
	}
}
