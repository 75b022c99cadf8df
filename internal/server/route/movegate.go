package route

import (
	"context"
	"sync"
	"time"
)

// moveGate keeps the arrivals and departures of moves, and edits that name files, waiting while a backup makes its cut. Each follows
// an earlier step in another shard, and no backup may hold it without that step.
type moveGate struct {
	mu    sync.Mutex
	holds int
	open  chan struct{} // closed when the last hold ends; nil if there has been none
}

// HoldMoves makes all of those wait at this node's leaders, until end is called or the time is up.
// end reports whether the hold lasted until then.
func (r *Router) HoldMoves(longest time.Duration) (end func() (lasted bool)) {
	g := &r.moves
	g.mu.Lock()
	defer g.mu.Unlock()
	g.holds++
	if g.holds == 1 {
		g.open = make(chan struct{})
	}
	timer := time.AfterFunc(longest, g.release)
	return func() bool {
		lasted := timer.Stop()
		if lasted {
			g.release()
		}
		return lasted
	}
}

func (g *moveGate) release() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.holds--
	if g.holds == 0 {
		close(g.open)
	}
}

func (g *moveGate) held() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.holds > 0
}

func (g *moveGate) pass(ctx context.Context) error {
	g.mu.Lock()
	open := g.open
	g.mu.Unlock()
	if open == nil {
		return nil
	}
	select {
	case <-open:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// AwaitCut waits for the end of any hold. It comes before a commit that follows an earlier step in another shard.
func (r *Router) AwaitCut(ctx context.Context) error { return r.moves.pass(ctx) }
