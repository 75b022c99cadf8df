package device

import "cmp"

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
