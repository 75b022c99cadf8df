package check

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// revocationDelay is how long after the operator's answer a revocation may take to reach every node.
const revocationDelay = 5 * time.Second

// revocation is how far the revoking of a device has got.
type revocation struct {
	asked   atomic.Bool
	binding atomic.Pointer[time.Time] // set once the operator has had an answer
}

// expected returns the code of the final refusal that a device may get now, if there is one.
func (r *revocation) expected() string {
	if r != nil && r.asked.Load() {
		return "revoked"
	}
	return ""
}

// binds reports whether every node had to know of the revocation at a moment.
func (r *revocation) binds(at time.Time) bool {
	return r != nil && r.binding.Load() != nil && at.After(*r.binding.Load())
}

// suspect is a device that holds a live reply open until it is revoked, and then keeps trying every node.
type suspect struct {
	*probe
	after    time.Duration
	operator *rand.Rand // the probe's own source is in use meanwhile
}

func (s *suspect) work(ctx context.Context) {
	s.workers.Go(func() error { s.watch(ctx, ""); return nil })
	if sleep(ctx, s.after) {
		_ = s.revoke(ctx) // finish tries again
	}
}

func (s *suspect) revoke(ctx context.Context) error {
	s.revocation.asked.Store(true)
	return retry(ctx, func() error {
		attempt, cancel := context.WithTimeout(ctx, silence)
		defer cancel()
		err := s.Admin.At(s.anyAddress(s.operator)).Revoke(attempt, s.device)
		if err == nil && s.revocation.binding.CompareAndSwap(nil, new(time.Now().Add(revocationDelay))) {
			s.history.count("devices revoked", 1)
		}
		return err
	})
}

// finish sees a revocation through, until the device is refused for good. Each answer that it gets after the delay is judged.
func (s *suspect) finish(ctx context.Context) error {
	if !s.revocation.asked.Load() {
		return nil
	}
	if err := s.revoke(ctx); err != nil {
		return failed(s.device, err)
	}
	return failed(s.device, retry(ctx, func() error {
		late := s.revocation.binds(time.Now())
		if err := s.sync(ctx, s.anyAddress(s.random), s.request(), nil); !refusedWith(err, "revoked") && (err != nil || !late) {
			return cmp.Or(err, errors.New("it has not been refused yet"))
		}
		return nil
	}))
}

// verify checks that no open reply went on. When its bytes arrived says little, but what they hold shows when they were made.
func (s *suspect) verify(_ model, acked []*upload) {
	for _, u := range acked {
		for _, t := range s.copies {
			if t.region == u.region && t.position >= u.receipt.Position && s.revocation.binds(u.sent) {
				s.Violate(Revoked, "%s got %v with %v, which was made after its revocation", s.device, t.table, u)
				return
			}
		}
	}
}
