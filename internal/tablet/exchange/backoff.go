package exchange

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/grouplog/grouplog/internal/format/wire"
)

// ErrGaveUp is returned, with the last failure, when patience has run out.
var ErrGaveUp = errors.New("gave up")

// Retryable reports whether the request that failed with err may succeed if it is sent again.
func Retryable(err error) bool {
	if refusal, ok := errors.AsType[*wire.Refusal](err); ok {
		return refusal.Retryable()
	}
	_, broke := errors.AsType[*LinkError](err)
	return broke
}

// Backoff paces retries. Its zero value is ready to use, and never gives up.
type Backoff struct {
	First, Longest time.Duration // bounds of the growing pause; default 20 ms and 2 s
	Patience       time.Duration // if set, how long to go on without a Reset
	// Roaming retries after a certificate that cannot be verified, such as a Wi-Fi login page's.
	Roaming bool

	failures int
	since    time.Time
}

// Reset notes progress, so that the next pause is short again.
func (b *Backoff) Reset() { b.failures = 0 }

// Next returns the pause that is due after the failure err, or an error if the caller should not try again.
// The pause is what the server asked for, or else a quarter of the outage so far, so recovery is never late by much. Both get jitter.
func (b *Backoff) Next(err error) (time.Duration, error) {
	if !Retryable(err) {
		return 0, err
	}
	link, broke := errors.AsType[*LinkError](err)
	b.failures++
	if b.failures == 1 {
		b.since = time.Now()
		if broke {
			b.since = b.since.Add(-link.Waited)
		}
	}
	// On a fixed network, waiting will not mend a wrong certificate.
	if b.Patience > 0 && !b.Roaming && Distrusted(err) && b.failures > 1 {
		return 0, err
	}
	outage := time.Since(b.since)
	if b.Patience > 0 && outage >= b.Patience {
		return 0, fmt.Errorf("%w after %v without progress: %w", ErrGaveUp, b.Patience, err)
	}
	var asked time.Duration
	if refusal, ok := errors.AsType[*wire.Refusal](err); ok && refusal.RetryAfter() > 0 {
		asked = refusal.RetryAfter() + rand.N(refusal.RetryAfter()/4+1)
		if !refusal.Foreign { // a gateway may ask for a second all through an outage, or for longer than any caller's patience
			return asked, nil
		}
	}
	due := outage / 4
	if broke && link.Offline {
		due = max(min(due, redial), (outage-eagerFor)/4)
	}
	if broke {
		due -= link.Waited
	}
	pause := min(max(cmp.Or(b.First, 20*time.Millisecond), due), cmp.Or(b.Longest, 2*time.Second))
	pause = max(pause/2+rand.N(pause/2+1), asked)
	if b.Patience > 0 {
		pause = min(pause, b.Patience-outage)
	}
	return pause, nil
}

// eagerFor is how long a device without a link keeps dialling twice a second. That loads no server, but in the end it drains a battery.
const eagerFor = 5 * time.Minute

// Left is what remains of the patience, for Request.Patience. It allows a last attempt a second.
func (b *Backoff) Left() time.Duration {
	if b.Patience == 0 || b.failures == 0 {
		return b.Patience
	}
	return max(b.Patience-time.Since(b.since), min(b.Patience, time.Second))
}

// Failures counts the calls of Next since the last Reset.
func (b *Backoff) Failures() int { return b.failures }

// Wait pauses after the failure err, for at least as long as the server asked. It returns nil if the caller should try again.
func (b *Backoff) Wait(ctx context.Context, err error) error {
	pause, final := b.Next(err)
	if final != nil {
		return final
	}
	return Pause(ctx, pause, nil, err)
}

// Pause sleeps, or stops early on wake. If ctx ends it returns why, with the failure that caused the pause.
func Pause(ctx context.Context, pause time.Duration, wake <-chan struct{}, failure error) error {
	select {
	case <-time.After(pause):
	case <-wake:
	case <-ctx.Done():
		return fmt.Errorf("%w; the last attempt failed with: %v", context.Cause(ctx), failure)
	}
	return nil
}
