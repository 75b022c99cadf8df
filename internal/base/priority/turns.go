package priority

import (
	"context"
	"slices"
	"sync"
)

// Turns is a semaphore that lets the oldest work go first.
type Turns struct {
	mu   sync.Mutex
	free int
	queue
}

// NewTurns returns one for so many at a time.
func NewTurns(size int) *Turns { return &Turns{free: size} }

// Acquire waits for a turn. Unless it fails, the caller must call Release.
func (t *Turns) Acquire(ctx context.Context) error {
	t.mu.Lock()
	if t.free > 0 {
		t.free--
		t.mu.Unlock()
		return nil
	}
	waiter := t.add(workOf(ctx).since, 0)
	t.mu.Unlock()
	return t.await(ctx, waiter, &t.mu)
}

// Release ends a turn.
func (t *Turns) Release() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.waiting) == 0 {
		t.free++
		return
	}
	close(t.waiting[0].turn)
	t.waiting = slices.Delete(t.waiting, 0, 1)
}
