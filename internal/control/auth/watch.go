package auth

import (
	"context"
)

// A watcher is an open stream.
type watcher struct {
	cancel context.CancelCauseFunc
	check  func(*Grant) error
}

// Watch returns a context for an open stream. It ends when the token is revoked or its key is withdrawn, or
// when this node can no longer tell; context.Cause then matches one of Verify's errors.
// Expiry does not end it, so that what was read in time can be sent: see Grant.CheckExpiry. Call stop when done.
func (v *Verifier) Watch(ctx context.Context, grant *Grant) (_ context.Context, stop func()) {
	return v.watch(ctx, grant, v.checkStillAllowed)
}

// WatchThroughLapses is Watch for a stream that pauses while this node cannot tell. It must call Await before it sends or accepts any data.
func (v *Verifier) WatchThroughLapses(ctx context.Context, grant *Grant) (_ context.Context, stop func()) {
	return v.watch(ctx, grant, v.checkPolicy)
}

func (v *Verifier) watch(ctx context.Context, grant *Grant, check func(*Grant) error) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	key := new(*grant) // a copy, so that one grant can have several watches
	v.mu.Lock()
	defer v.mu.Unlock()
	v.watches[key] = watcher{cancel, check}
	if err := check(grant); err != nil {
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
	for grant, w := range v.watches {
		if err := w.check(grant); err != nil {
			w.cancel(err)
		}
	}
}

// Await returns once this node can tell whether the holder of a token that was verified may still be served, with an error if not.
func (v *Verifier) Await(ctx context.Context, grant *Grant) error {
	for {
		confirmed := *v.confirmed.Load()
		if v.Current() {
			return v.checkPolicy(grant)
		}
		select {
		case <-confirmed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}
