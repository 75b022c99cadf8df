package auth

import (
	"context"
)

// Watch returns a context for an open stream. It ends when the token is revoked or its key is withdrawn, or
// when this node can no longer tell; context.Cause then matches one of Verify's errors.
// Expiry does not end it, so that what was read in time can be sent: see Grant.CheckExpiry. Call stop when done.
func (v *Verifier) Watch(ctx context.Context, grant *Grant) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	key := new(*grant) // a copy, so that one grant can have several watches
	v.mu.Lock()
	defer v.mu.Unlock()
	v.watches[key] = cancel
	if err := v.checkStillAllowed(grant); err != nil {
		cancel(err)
	}
	return ctx, func() {
		cancel(nil)
		v.mu.Lock()
		defer v.mu.Unlock()
		delete(v.watches, key)
	}
}

func (v *Verifier) checkWatches() {
	v.mu.Lock()
	defer v.mu.Unlock()
	for grant, cancel := range v.watches {
		if err := v.checkStillAllowed(grant); err != nil {
			cancel(err)
		}
	}
}
