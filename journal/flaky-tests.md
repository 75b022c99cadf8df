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

## A reboot moved a leader

A fence reaches the members in any order. If a follower has it first, its refusal of a heartbeat deposes the leader, which then does not stand again at once, as it does for the fence itself.
The leader now treats such a refusal as the fence. Its test forces that order, and fails in 21 of 50 runs without the change and in none of 200 with it. The explorer's 2,000 seeds pass.
This is only the likely cause of the rare failure of `TestTheFenceIsRaisedThoughEveryMemberAnswers`, which passed 5,477 runs even without it.

## Subtests outlived their site

A `devicetest.Site` lasts five minutes. Nine parallel tests start one and then queue parallel subtests behind the rest of their package, so they fail if that takes longer.
The parents are now sequential, which keeps the limit.

## A closed pipe in virtual time

One run reported that a tablet "did not complete a sync: io: read/write on closed pipe". That run had already broken a promise, through a delay that was added on purpose.
The checker then allows only five seconds to finish, and kills an app that takes longer, which closes its pipe.

## An import's progress reached `head`

CI failed on 2b1fcb85 in the parts `short` and `long`, and the end of its output named no test. `.ci/run` now repeats the failures last.
Playing that commit again under load failed two tests of `cmd/grouplog`, so those are the likely causes, and no more than that.
In `TestARejectedRowMovesNothing` an import took over a second, and `head -1` took its line of progress for its result. The tests' `load` now drops that line, as `doctest` does for output that is not piped. The other was `TestTheOfficeHearsOfAFork`.

## Calm looks outlasted their deadline

`TestTheOfficeHearsOfAFork` gave the shards a minute to settle, and wanted 20 looks in a row at them within it. If the meta shard was forked too, each look waited about 3 s for a quorum. In the log of the failure, every shard with a leader was settled.
The test now fails at any unsettled look after the minute, and still wants 20 calm ones.

## An answer of exactly 7,679 bytes

`TestAClusterInOneProcessKeepsEveryPromise` failed 3 of about 25 runs with "tablet13 did not complete a sync", and then passed 84. That tablet is restored and cloned, so the first suspect was the library's sending of dependent calls. That was wrong.
In one kept run both copies had empty queues, and had completed a sync since the faults. And each error had *two* closed pipes: the app had never read its order.

The checker read the app's answers with a `json.Decoder`, which stops at the closing brace. If that just fills its buffer, the newline stays unread. A real pipe holds it, but in one process the pipe is an `io.Pipe`, so the app waited to write its newline and the checker to write its next order.
The buffer grows to 7,680 bytes, of which one is the last newline. That run's stuck store gives an answer of 7,679. The other two runs' answers could not be made again.

Both sides now read whole lines. `TestALineOfAnyLengthReleasesItsWriter` deadlocks with a decoder. No limit, workload or check has changed, and the product was not at fault.

## A trim stopped virtual time

`TestAClusterInOneProcessKeepsEveryPromise` once hung for good. Its stacks showed four goroutines of `Router.AtRisk` waiting in `sync.OnceValues` for a fifth, which waited for a node that had been killed. Virtual time stands still behind such a lock, so that is now a `longlock.Once`. A real node was never at risk.

## 32 stores in a 32-bit process

The store's tests for `GOARCH=386` failed with "cannot allocate memory" on a machine with 32 cores. Each open store reserves address space, and that many tests ran at once. CI now runs two at a time there. No test changed.

## A slow call's notice in a transcript

`TestATrimKeepsAnyAmountOfMovedRecordsThatAReplicaLacks` failed once at a load of 190 on 32 cores. `trim` had taken over five seconds, and said on standard error what it was waiting for. Any transcript with an operator's command could fail so. Transcripts now pass over that notice, as they do an import's progress.

## Two that failed once each on 0.7.0, and are not mended

| Test | What it showed | Since |
|---|---|---|
| `TestAnUploadLeavesANodeWhoseDiskHangs` | At a load of 85, its last dial got no answer within its second of patience. The error then names no disk, since only the last failure is reported | 5 runs passed |
| `TestAnUploadWaitsForTheOtherSiteOverAThinLink` | Both nodes lost the third as silent, 13 s into the copy over its thin link. With no node up elsewhere, the file was acknowledged in one site. Why the link was silent is not traced | 24 runs passed, and 24 on d97795aa |
