package cluster

import (
	"context"
	"time"
)

// hedges is the most attempts that hedged makes.
const hedges = 4

// hedged returns the first success of try, or else its last failure. While an attempt is slow it starts others, and gives up none
// before the timeout: the node that was asked may be silent, but may as well be only busy.
func hedged[T any](ctx context.Context, timeout time.Duration, try func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	type result struct {
		value T
		err   error
	}
	results := make(chan result, hedges)
	attempt := func() { value, err := try(ctx); results <- result{value, err} }
	slow := time.NewTicker(timeout / hedges)
	defer slow.Stop()
	go attempt()
	for started, failed := 1, 0; ; {
		select {
		case <-slow.C:
			if started < hedges {
				started++
				go attempt()
			}
		case r := <-results:
			failed++
			if r.err == nil || failed == started {
				return r.value, r.err
			}
		}
	}
}
