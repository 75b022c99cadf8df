// Package clock is where a server reads the time. The test build replaces it with a wall clock that jumps,
// which shows any place that takes the wall clock for a steady one. So no package of the server calls time.Now itself.
package clock

import "time"

// These are the functions of package time. Only a test build changes them, before its node starts.
var (
	Now   = time.Now
	Since = time.Since
	Until = time.Until
)
