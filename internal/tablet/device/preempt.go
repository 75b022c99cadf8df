package device

import (
	"context"
	"errors"
)

// errPreempted ends a run that has nothing urgent to do, because another is waiting. It starts again afterwards.
var errPreempted = errors.New("another sync goes first")

// lock waits until no other sync runs. An urgent caller preempts one that allows it, and an impatient one a long download too.
func (d *Device) lock(ctx context.Context, urgent, impatient bool) error {
	if impatient {
		d.impatient.Add(1)
		defer d.impatient.Add(-1)
	}
	if urgent {
		d.changeWaiting(1, nil)
		defer d.changeWaiting(-1, nil)
	}
	select {
	case d.syncing <- struct{}{}:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// preemptible returns a context that ends with errPreempted as soon as an urgent sync is waiting.
func (d *Device) preemptible(ctx context.Context) (context.Context, context.CancelCauseFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	d.changeWaiting(0, cancel)
	return ctx, cancel
}

func (d *Device) changeWaiting(change int, preempt context.CancelCauseFunc) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.waiting += change
	if preempt != nil {
		d.preempt = preempt
	}
	if d.waiting > 0 && d.preempt != nil {
		d.preempt(errPreempted)
	}
}
