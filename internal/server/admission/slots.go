package admission

import (
	"context"
	"sync"

	"github.com/grouplog/grouplog/internal/base/clock"
)

// slotsPerCore is enough to keep a core busy while commits take 0.1 s, and few enough that a core ten times slower finishes them in 2 s.
const slotsPerCore = 128

type waiter struct {
	ticket  *Ticket
	granted chan struct{}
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
	case t.hasQueued || c.slotsUsed < c.slots:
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
	place := c.slotQueue.PushBack(w)
	c.mu.Unlock()
	select {
	case <-w.granted:
	case <-ctx.Done():
	}
	c.mu.Lock()
	if t.hasQueued {
		return nil
	}
	c.slotQueue.Remove(place)
	return ctx.Err()
}

func (t *Ticket) takeSlotLocked() {
	c := t.control
	if !t.hasQueued {
		t.hasQueued = true
		c.retries.served.add(clock.Now())
	}
	if t.slotHolds == 0 {
		c.slotsUsed++
	}
	t.slotHolds++
}

func (t *Ticket) releaseSlot() {
	c := t.control
	c.mu.Lock()
	defer c.mu.Unlock()
	t.slotHolds--
	if t.slotHolds == 0 {
		c.slotsUsed--
	}
	for c.slotQueue.Len() > 0 && c.slotsUsed < c.slots {
		w := c.slotQueue.Remove(c.slotQueue.Front()).(*waiter)
		w.ticket.takeSlotLocked()
		close(w.granted)
	}
}
