# Tests that failed now and then

## The race detector crashed in virtual time

One CI run ended with `ThreadSanitizer: CHECK failed: tsan_rtl.cpp:346` in `internal/server/node`, with no stack. In Go 1.26.8, `timer.unlockAndRun` gives every timer of a `testing/synctest` bubble the same context in the detector.
A timer that is already due fires on the thread that sets it or reads it, so two threads can be in that context at once. Eight goroutines that each read `time.After` 20,000 times show it:

| Delay | In a bubble | `GOMAXPROCS` | Crashes in 20 runs |
|---|---|--:|--:|
| 0 | yes | 8 | 20, of which 11 with CI's message |
| 0 | yes | 2 | 20 |
| 0 | yes | 1 | 0 |
| 1 ns | yes | 8 | 0 |
| 0 | no | 8 | 0 |

| Option | Verdict |
|---|---|
| Set no timer that is already due | No. Libraries set them too |
| Leave virtual time out of the detector's runs | No. Most of replication would lose its check |
| `-cpu 1` in CI for those packages | No. Their tests of real servers would be starved, and `go test -race` by hand would still crash |
| One core while a bubble runs under the detector | **Taken**, in `internal/lab/bubble`. The detector looks for missing synchronization, so it needs no second core. The runs without it still have all cores |
