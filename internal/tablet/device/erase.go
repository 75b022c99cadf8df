package device

import (
	"cmp"
	"context"

	"github.com/grouplog/grouplog/internal/format/wire"
)

// A device that is to be erased queues its failed calls again, to hand them in. They must never go out as ordinary ones.
// So until that has ended, an ordinary sync sends no edits. Either it hears the order again, or it is let in, and the order is withdrawn.

// awaitsOrder reports whether the run has to learn that first.
func (r *run) awaitsOrder() (bool, error) {
	handingIn, err := r.device.store.HandingIn()
	r.device.handingIn = handingIn && !r.surrender
	return r.device.handingIn, err
}

// reinstate ends a request that has gone without edits, and has been let in.
func (d *Device) reinstate() error {
	d.handingIn = false
	// Loading the queue forgets the content of its uploads, which may have lost edits.
	return cmp.Or(d.store.Reinstate(), d.reloadQueue(), errOutdated)
}

// ConfirmOrder returns nil if the device is still ordered to erase its copy, and wire.ErrNotOrdered if it is not.
// It sends an empty ordinary request, which nodes of every release refuse as long as the order stands.
func (d *Device) ConfirmOrder(ctx context.Context) error {
	_, err := d.sync(ctx, goal{surrender: true, confirming: true})
	if err != nil && wire.RefusalFor(err).Code == wire.CodeEraseOrdered {
		return nil
	}
	return cmp.Or(err, error(wire.ErrNotOrdered))
}
