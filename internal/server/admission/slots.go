package admission

import (
	"container/list"
	"context"
	"sync"

	"github.com/grouplog/grouplog/internal/base/clock"
)

// slotsPerCore is enough to keep a core busy while commits take 0.1 s, and few enough that a core ten times slower finishes them in 2 s.
const slotsPerCore = 128

// A device with more than fewRequests under way on a node is a batch client, such as a back office. A tablet has two or three.
const fewRequests = 8

// A slotPool is slots and the queue for them. Batch clients have one of their own. Their requests are many and small, and come back
// at once, so in the tablets' they would fill the queue that decides shedding, and make the node seem far faster than it serves tablets.
// Large uploads join them, since they keep their slots and their forwarded calls while they wait for an idle core.
type slotPool struct {
	used      int
	queue     list.List            // of *waiter
	bulkheads map[uint64]*bulkhead // by leader
}

type waiter struct {
	ticket  *Ticket
	granted chan struct{}
}

// OfBatchClient reports whether the request is one of many that its device had under way.
func (t *Ticket) OfBatchClient() bool { return t.ofBatchClient }

func (t *Ticket) pool() *slotPool {
	if t.ofBatchClient || t.uploadsMuch {
		return &t.control.batches
	}
	return &t.control.tablets
}

// HoldSlot counts the request as work for the cluster until release is called, which may be done more than once.
//
// Only its first hold queues, since finishing a request frees more than starting one does. Holds that overlap share a slot.
// Live replies take none: one write wakes any number of them, for a moment.
func (t *Ticket) HoldSlot(ctx context.Context) (release func(), err error) {
	c := t.control
	t.queueing.Lock()
	defer t.queueing.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case t.live:
		return func() {}, nil
	case t.hasQueued || t.pool().used < c.slots:
		t.takeSlotLocked()
	default:
		if err := t.queueLocked(ctx); err != nil {
			return nil, err
		}
	}
	return sync.OnceFunc(t.releaseSlot), nil
}

// queueLocked drops the lock while it waits.
func (t *Ticket) queueLocked(ctx context.Context) error {
	c, w := t.control, &waiter{t, make(chan struct{})}
	place := t.pool().queue.PushBack(w)
	defer t.Queue()()
	c.mu.Unlock()
	select {
	case <-w.granted:
	case <-ctx.Done():
	}
	c.mu.Lock()
	if t.hasQueued {
		return nil
	}
	t.pool().queue.Remove(place)
	return ctx.Err()
}

func (t *Ticket) takeSlotLocked() {
	if !t.hasQueued && t.pool() == &t.control.tablets {
		t.control.retries.served.add(clock.Now())
	}
	t.hasQueued = true
	if t.slotHolds == 0 {
		t.pool().used++
	}
	t.slotHolds++
}

func (t *Ticket) releaseSlot() {
	c := t.control
	c.mu.Lock()
	defer c.mu.Unlock()
	pool := t.pool()
	t.slotHolds--
	if t.slotHolds == 0 {
		pool.used--
	}
	for pool.queue.Len() > 0 && pool.used < c.slots {
		w := pool.queue.Remove(pool.queue.Front()).(*waiter)
		w.ticket.takeSlotLocked()
		close(w.granted)
	}
}
