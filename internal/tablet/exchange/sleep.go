package exchange

import "time"

// Timers stand still while a device sleeps, but nodes and routers go on, and drop its connections. So waits on the network count sleep too.

// wakeCheck is how soon after waking a long wait notices.
const wakeCheck = 10 * time.Second

// sleptSince returns how long the device has slept since then, going by the wall clock. If that was only set forward, a wait ends early.
// Tests replace it.
var sleptSince = func(then time.Time) time.Duration {
	now := time.Now()
	return max(now.Round(0).Sub(then)-now.Sub(then), 0).Truncate(time.Second)
}

// withSleep moves a time that has passed back by the sleep since, so that timers can be set from it.
func withSleep(then time.Time) time.Time { return then.Add(-sleptSince(then)) }
