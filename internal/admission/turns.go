package admission

import (
	"container/list"
	"context"
	"time"

	"grouplog/internal/cores"
)

const (
	// longestTurn ends the turn of a request that is held up by its link or by another node, and so uses no CPU here.
	longestTurn = time.Second
	// Turns are cut while ready goroutines wait longer than targetDelay for a core. Raft's wait in the same queue,
	// so a longer one would slow every commit and barrier that needs this node, on other nodes too. A shorter one makes
	// their batches small, which costs more CPU for each sync.
	targetDelay  = 50 * time.Millisecond
	adjustPeriod = 50 * time.Millisecond
	// The limit moves by at most this share in a period.
	adjustStep = 0.15

	leastTurnsPerCore, mostTurnsPerCore = 16, 1024
)

func mostTurns() float64 { return float64(mostTurnsPerCore * cores.All) }

// turns limits the syncs that are being worked on to what this node's cores keep up with. The rest wait in the order that they came.
// Only the cores count: while syncs wait for a slow peer and the cores have room, the limit grows.
type turns struct {
	limit     float64
	running   int
	queue     list.List // of *waiter
	cpuDelay  func() time.Duration
	coresBusy bool // at the last adjustment
	adjusted  time.Time
	timer     *time.Timer // set while an adjustment is due for the queue's sake
}

type waiter struct {
	ticket *Ticket
	begun  chan struct{}
}

// AwaitTurn waits until the cores have room for the request. The turn ends with the request, or when it goes live.
func (t *Ticket) AwaitTurn(ctx context.Context) error {
	c, w := t.control, &waiter{t, make(chan struct{})}
	c.mu.Lock()
	place := c.turns.queue.PushBack(w)
	c.giveTurnsLocked()
	c.mu.Unlock()
	select {
	case <-w.begun:
		return nil
	case <-ctx.Done():
		c.mu.Lock()
		defer c.mu.Unlock()
		c.turns.queue.Remove(place) // does nothing if the turn has just begun
		return ctx.Err()
	}
}

func (t *Ticket) endTurnLocked() {
	if t.turn != nil {
		t.turn.Stop()
		t.turn = nil
		t.control.turns.running--
		t.control.giveTurnsLocked()
	}
}

func (c *Control) giveTurnsLocked() {
	q := &c.turns
	q.adjust(time.Now())
	for q.queue.Len() > 0 && q.running < int(q.limit) {
		w := q.queue.Remove(q.queue.Front()).(*waiter)
		q.running++
		w.ticket.turn = c.afterLocked(longestTurn, w.ticket.endTurnLocked)
		close(w.begun)
	}
	if q.queue.Len() > 0 && q.timer == nil {
		q.timer = c.afterLocked(adjustPeriod, func() {
			q.timer = nil
			c.giveTurnsLocked()
		})
	}
}

// afterLocked calls do with the lock held, after a pause.
func (c *Control) afterLocked(pause time.Duration, do func()) *time.Timer {
	return time.AfterFunc(pause, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		do()
	})
}

// adjust moves the limit by how far the wait for a core has been from its target.
func (q *turns) adjust(now time.Time) {
	if now.Sub(q.adjusted) < adjustPeriod {
		return
	}
	q.adjusted = now
	room := max(1-float64(q.cpuDelay())/float64(targetDelay), -1)
	if q.coresBusy = room < 0; q.coresBusy {
		q.limit = min(q.limit, float64(q.running))
	}
	q.limit = min(max(q.limit*(1+adjustStep*room), float64(leastTurnsPerCore*cores.All)), mostTurns())
}
