// Package bubble runs a test in the virtual time of testing/synctest, in a way that the race detector survives.
//
// Go gives all the timers of a bubble one context in the detector, which only one thread may use at a time.
// But a timer that is already due fires on whichever thread sets it or reads its channel. Two at once corrupt
// the detector, and the process dies with "ThreadSanitizer: CHECK failed" or a segmentation fault (go.dev/issue/78156).
package bubble

import (
	"runtime"
	"testing"
	"testing/synctest"
)

// Test is synctest.Test. Under the race detector the whole process keeps to one core meanwhile,
// so the test should not be parallel.
func Test(t *testing.T, test func(*testing.T)) {
	t.Helper()
	defer serializeTimers()()
	synctest.Test(t, test)
}

// Alone is Test for code that compresses. Libraries pool objects whose channels belong to one bubble, so no other test may run meanwhile.
func Alone(t *testing.T, test func(*testing.T)) {
	t.Helper()
	emptyPools()
	defer emptyPools()
	Test(t, test)
}

// emptyPools relies on a sync.Pool keeping nothing through two collections.
func emptyPools() {
	runtime.GC()
	runtime.GC()
}
