package hooks

import (
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/grouplog/grouplog/internal/base/clock"
)

// skew is how far the wall clock is ahead of the machine's.
var skew atomic.Int64

// installClock makes the server's wall clock follow skew.
func installClock() {
	clock.Now = skewedNow
	clock.Since = func(t time.Time) time.Duration { return skewedNow().Sub(t) }
	clock.Until = func(t time.Time) time.Duration { return t.Sub(skewedNow()) }
}

// layout mirrors time.Time, which has no way to move its wall reading apart from its monotonic one.
type layout struct {
	wall      uint64
	monotonic int64
}

// skewedNow is time.Now after the jump. As on a real machine, the monotonic clock goes on undisturbed.
func skewedNow() time.Time {
	ahead := skew.Load()
	now := time.Now().Add(time.Duration(ahead))
	(*layout)(unsafe.Pointer(&now)).monotonic -= ahead
	return now
}
