# The C library froze for a minute

**Found by** a model testing the other languages.

**How it showed.** On a busy machine every call, sync and watch of a process stood still for 60 or 120 s, and then went on. Nothing was lost.

**Cause.** A race in Go 1.26.8, which its `runtime/proc.go` confirms. `reentersyscall` reads `gcwaiting`, and only then marks its goroutine as outside Go. `stopTheWorldWithSema` looks for such goroutines once. A thread that is between the two steps at that moment keeps its processor, and an app's thread may then stay out of Go for good.
Only `sysmon` can take the processor back, and while the world is stopping it sleeps until the next timer, or for 60 s. It does not sleep while a timer is overdue.

**Fix.** Whenever a thread leaves for the app's code, by a return or a callback, it first sets two timers that do nothing: for 100 ms and for 2 s. The race remains, and costs about 100 ms.
The leaving thread sets them itself, because a goroutine that it woke might not run before the world stops. A ticker while calls are in flight would never rest, since a watch is always in flight.

**What is left.** A thread that loses its core for over 2 s within those few instructions, while no other calls, can still meet the long freeze. The race has not been reported to Go.

**Cost.** Two resets of a timer for each call, and two timers that fire after the last.

**Test.** `sdk/c/test/freeze.c`, which `sdk/test c` runs. It depends on chance: without the fix, 5 of 6 runs of half its length froze.
