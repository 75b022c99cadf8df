package attach

import (
	"context"
	"errors"
	"sync"
	"time"
)

// flow decides when transfers may run, and knows those that do.
type flow struct {
	sending chan struct{} // full while files are being uploaded
	linkUp  chan struct{}

	mu       sync.Mutex
	changed  chan struct{} // closed and replaced when there may be something new to do
	metered  bool
	paused   bool      // by a sync of records
	heldUp   bool      // that pause has stopped a transfer
	turnEnds time.Time // until then, no sync pauses transfers again
	running  map[string]*Status
	failures map[string]error
}

func (f *flow) init() {
	f.sending, f.linkUp, f.changed = make(chan struct{}, 1), make(chan struct{}, 1), make(chan struct{})
	f.running, f.failures = map[string]*Status{}, map[string]error{}
}

func (f *flow) update(change func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change()
	close(f.changed)
	f.changed = make(chan struct{})
}

// Changed returns a channel that is closed when there may be something new to transfer.
func (c *Cache) Changed() <-chan struct{} {
	c.flow.mu.Lock()
	defer c.flow.mu.Unlock()
	return c.flow.changed
}

// Wake says that files may have become due for a reason that the cache cannot see, such as a restore or another user.
func (c *Cache) Wake() { c.flow.update(func() {}) }

// SetMetered says whether the link is one that large files are kept off.
func (c *Cache) SetMetered(metered bool) { c.flow.update(func() { c.flow.metered = metered }) }

// LinkUp ends a transfer's wait for the network.
func (c *Cache) LinkUp() {
	select {
	case c.flow.linkUp <- struct{}{}:
	default:
	}
}

// leastTurn is enough to connect on a poor link, ask where to resume, and get somewhere.
const leastTurn = 15 * time.Second

// Yield pauses uploads and prefetches until resume is called, so that a sync of records has the link to itself.
// Those that it holds up then get a turn, at least as long as the pause, in which they share the link with any further sync.
// Otherwise an app that syncs after each edit would never send a file.
func (c *Cache) Yield() (resume func()) {
	f, began, pauses := &c.flow, time.Now(), false
	f.update(func() {
		pauses = !f.paused && !began.Before(f.turnEnds)
		f.paused = f.paused || pauses
	})
	if !pauses {
		return func() {}
	}
	return func() {
		f.update(func() {
			if f.heldUp {
				f.turnEnds = time.Now().Add(max(time.Since(began), leastTurn))
			}
			f.paused, f.heldUp = false, false
		})
	}
}

func (c *Cache) deferred(size int64) bool {
	c.flow.mu.Lock()
	defer c.flow.mu.Unlock()
	return c.flow.metered && size > c.config.MeteredLimit
}

// yielding tells a transfer whether it has to wait for a sync of records.
func (c *Cache) yielding() bool {
	c.flow.mu.Lock()
	defer c.flow.mu.Unlock()
	c.flow.heldUp = c.flow.paused
	return c.flow.paused
}

var errInterrupted = errors.New("the transfer has to wait")

// background runs a transfer that nobody is waiting for. It returns errInterrupted if that has had to stop, or if preempted,
// which is asked after each change, says so.
func (c *Cache) background(ctx context.Context, size int64, preempted func() bool, transfer func(context.Context) error) error {
	changed := c.Changed()
	for ; c.yielding(); changed = c.Changed() {
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	if c.deferred(size) || preempted() {
		return errInterrupted
	}
	ctx, cancel := context.WithCancelCause(ctx)
	var watching sync.WaitGroup
	defer watching.Wait()
	defer cancel(nil)
	watching.Go(func() {
		for {
			select {
			case <-changed:
			case <-ctx.Done():
				return
			}
			changed = c.Changed()
			if c.yielding() || c.deferred(size) || preempted() {
				cancel(errInterrupted)
			}
		}
	})
	return transfer(ctx)
}
