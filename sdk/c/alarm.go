//go:build cgo

package main

import "time"

// Go 1.26's collector can miss a thread that leaves for C just as it stops the world (reentersyscall, in runtime/proc.go). Every goroutine
// then waits until that thread comes back, or until the runtime's monitor wakes, which is at the next timer or after a minute.
// So a timer is pending whenever a thread leaves. The later one is for a thread that loses its core on the way out.
// Neither repeats, so an idle tablet sleeps.
var alarms = [...]struct {
	*time.Timer
	delay time.Duration
}{
	{time.AfterFunc(0, func() {}), 100 * time.Millisecond},
	{time.AfterFunc(0, func() {}), 2 * time.Second},
}

// leavingGo must be the last thing that runs before the app's code does.
func leavingGo() {
	for _, alarm := range alarms {
		alarm.Reset(alarm.delay)
	}
}
