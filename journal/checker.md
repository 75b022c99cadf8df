# How to check the promises

## The problem

Comparing final states passes a server that loses an edit which a later put hides, answers one stale read, or skips a version. The checker has to judge
every reply, under faults, without sharing the server's code.

## Choices

**An exact model, not invariants.** Invariants on appended lists (each tag once, lists only grow) cannot cover puts, deletes, moves or preconditions. A search for a
linearization covers them, but the protocol makes it needless: each receipt has a position. So the checker replays acknowledged uploads by position, and compares
every version of every group with that. It then checks separately that positions respect real time. The price is that every upload's outcome must be known, so
uploads that no device will retry are sent once more at the end. Neither alternative was built.

**A proxy in front of the library.** The public API shows no receipts, so its uploads could not have entered the model. A TLS proxy for each tablet records them with
the code that the probes use, and can cut a reply at any byte.

**An undo log for power loss.** Pebble's crashable in-memory file system loses everything on a kill, and a kill must keep unsynced writes. So the test disk writes
through, keeps the old content of each unsynced page, and puts back all or a random half of them.

**Patched copies, not a build tag.** `go build -overlay` leaves no hook and no planted bug in the server's files. The cost is that a patch matches exact text, and
fails by name when that changes. Overlaying Go's own `time` package would also move the clock of TLS, but Go refuses overlays in its module cache, where a
downloaded toolchain lives. Only our own calls were rewritten. They [now go through one package](cluster-in-one-process.md#what-it-took).

## What it found

| Found by | What | Now |
|---|---|---|
| 4 of the first 12 seeds | Pebble panics on a nil pointer when the fsync of a blob file fails, so the node died without naming the cause. | The store stops before Pebble sees the error. `TestFailedSyncOfABlobFileIsReportedAndNoPanic` |
| Most seeds that followed | That fix's file system was not comparable, and Pebble compares it when it ingests a Raft snapshot: a panic. | A pointer. `TestFixedSeedsKeepEveryPromise` |

The first runs had the shipped 512 MiB Raft log, and so never compacted it. The second bug shows only with a Raft snapshot, which the test build's 2 MiB log brings about.

## Where the checker was wrong

- An edit with a precondition, to a deleted record, is a `deleted` conflict. The model had guessed `precondition_failed`; the documents do not say. It now requires the conflict.
- 14 of 39 seeds reported a group that did not match its cursor. A record that has moved between two groups at different positions is held twice and shown once.
  The check now allows a record to be missing only if the model has it move later, to where the app saw it or out of the app's need.
- Removing a node looped when the first reply was lost and the repeat got 404. The command takes that as done, and now so does the test.
- "Acknowledge before fsync" took three patches. Syncing in the background, or one batch late, left holes that the log detected, and the nodes refused to start. That is a
  failed run, but shows nothing about noticing a lost upload. With a patch that leaves no hole, 2 of 4 runs still did not report P1, and one of them reported nothing: on a loaded
  machine the power went before anything was acknowledged. A blackout now waits for ten acknowledgements, and a missing predecessor that was acknowledged counts as a loss. Then 4 of 4 did.

## A second reading of the tests that were changed after they failed

| Change | Verdict |
|---|---|
| A precondition on a deleted record | The model was wrong, and the new one is as exact. The protocol now states the rule. |
| A moved record may be missing | The old check was wrong, but the new one excused any record that was ever later outside the need. The record must now be in a version of another group that the tablet claims. Nothing had checked that a record never shows twice; now it is. |
| A removal's 404 counts as done | The loop had hidden two real faults, both since fixed: a removed node's stale status, and a removal that could not be repeated. Any 404 passed, so the status must now stop listing the node. |
| The planted fsync fault | Sound. The patch and the wait for acknowledgements make the fault happen; the verdict required is the same, and the checker gained two checks. |
| "Tablet groups compared" required only of the fixed seeds | Looser. It is required of every run again, and the two crowded tests compared 6 to 17 groups in three runs each. |
| Probes obey `retry_after_ms` | The protocol requires it. The overload test also passed one run without it. |
| The 64 MiB entry, without the race detector | The same test, and CI runs it. Under the detector it passed 6 of 6 runs at a load average near 300. A smaller entry still runs there. |
| The first sync over cuts | The first workload cannot complete, but dropping it hid a real fault in the planner's order. [It is back](tablet.md). |
| A reply cut anywhere | The old test was wrong: a tablet can hold every group before it has seen the table's end. The new one names the exact byte from which a sync is complete. |

`TestAClusterGrowsAndShrinksUnderLoad` once failed with its message lost. At commit 8e3aa0d, on a loaded machine, 3 of 31 runs failed: `node remove` was refused because a shard in
mid-handover seemed to have no leader. Commit 39d6d8f fixed that, and 36 of 36 runs passed after it.

## The independent runs

`grouplog sim chaos` with seeds that had not been used, on a busy machine of 32 cores. Odd seeds have three servers, and even ones five.

| Commit | Seeds | Result |
|---|---|---|
| 2893c88 | 301 to 379 | 69 passed. Then the machine's own disk filled up: nine failed with "no space left on device", and one was stopped. |
| f3a8635 | 370 to 400, with room on the disk | All 31 passed. |
| 211a15c | 501 to 700 | All 200 passed: 2,141 faults of all 21 kinds, 375,193 acknowledged uploads and 6.1 million versions compared. |
| b02a291, after a change to adding replicas | 701 to 760 | 57 passed. The last three were interrupted for time. That signal also ended one of seed 759's apps, which the checker reported under P7 in the same second. |

At b02a291 the checker also caught all eight planted faults.

## A lost write that was named only as P2 and P3

One late run of the planted "acknowledging before fsync" failed. The checker did catch the loss, as cursors ahead of the server and as two receipts for one upload, but the retry had put the upload back at the
same position, so nothing was reported as P1, which the test requires. The test is unchanged. The checker now also reports P1 for both signs: they were violations already, so no run passes that failed before.
A second reading found it no less strict, but noted that a stale node gives the first sign too, so the name P1 is now a little easier to earn.
The second sign was too easy as well: two racing attempts on a server without de-duplication earned it. It now counts as P1 only if the retry left after the acknowledgement.

## An upload that applied, and that the checker never asked about

Fixed seed 2 failed once at 367f4e6: "upload 14 follows number 13, but applied after upload 12", then P7, P4 and P5 in the same region from position 865 on.
Either the server had skipped a predecessor, or the model lacked an upload. The run's stores decide it:

| Store | Holds, for that writer |
|---|---|
| Three servers, alike | Receipts for 12, 13, 14, 15 and 16 at positions 849 to 853, dated 14:22:22, just after all nodes had been killed. Released through 11. |
| The tablet, since restored | Upload 12 acknowledged at 14:22:26. Its own 13 parked: "made before, with other content". Its 14 moved to a new writer. |

So the server applied each upload once and in order, and the tablet lost and doubled nothing. The receipts of 13 to 16 never passed the tap, and the store that would have asked again was restored.
The checker sends such uploads again at the end, but skipped those at or below any `stored_through` that it had seen, as the protocol's table told it to. A restored store whose link drops
after the refusal of its 13 sends its 14 with `stored_through` 13. The server rightly ignores that, because that upload does not apply. The checker settled 14 to 16, and not 13.

It now sends every upload that lacks a receipt, which checks more than before, and the protocol states the real rule. `TestLostReceiptIsSettledUnderARestoredStoresMark` plays this with the real library, and fails without the change.

The P7 of the interrupted seed 759 was another thing: apps shared the checker's process group, so the interrupt ended one before the checker knew of it. They now have their own, as servers do.

## Repeating the fault tests

The packages with faults were run again and again under the race detector on eight busy cores, beside new seeds.

| Failure | Cause | Now |
|---|---|---|
| `TestMembershipGrowsAndShrinks` hung for 120 s, in 1 of 3 runs | A dump showed term 151. A leader that was to be removed handed over, which left it two shards short. Its successor handed the shard back on the first tick at which it could have removed it. Servers place leaders themselves, so only `replica`'s own balancing did this. | A new leader keeps its shard for 2 s. `TestALeaderIsRemovedThoughThatUnevensTheSpread` |
| Seeds 823 and 838: "database is locked" when an app opened its store | `/proc/locks` showed a killed and reaped process's locks on SQLite's mapped file still held, after its lock file was free. SQLite does not wait in a transaction that has read. A new write at opening had made this likelier. The first guess, a stale copied `-shm` file, did not reproduce it; killing a writer in a loop did, within ten kills. | Opening takes the write lock once, and 500 kills passed. `TestOpenWaitsForAKilledAppsLocks` |
| `TestLive`: "not found" | The test edited a record on a tablet that it had not waited for, just as the record moved between groups. P5 allows that gap. | It waits for both tablets. |

The model test of `internal/publish` took 215 to 390 s under the detector, and the whole package 11 s without. With 1 KiB of cache every call reloads each group that the table has ever had, so a history costs the square of its length.
Under the detector Pebble also takes a stack trace for each file that it reads. Leaving the compression library uninstrumented saved only a quarter. By default the detector now gets as many steps in short histories: 38 s on eight cores. CI plays the long ones under it too.

## Elections under load alone

`BenchmarkFailover/none` had counted two elections, by a counter that included ordered hand-overs. With the two apart, each of three runs at about 960 uploads a second had no election, no lost peer and three hand-overs.

## Widening the checker

The office's uploads enter the same model as the tablets', so the feed is compared with each upload's exact effects. The new clients draw from their own random source, and the old seeds run without them:
a feed consumer holds trims back, and a retention policy excuses snapshots, so either would have loosened those seeds. The first wide runs found the checker wrong twice. An ended group answers `cursor_expired`,
which the reference did not say and now does. And it revoked devices through the cluster's first nodes, after all of them had been replaced.

Seed 932 then failed because a shard was never trimmed by its 64 KiB limit. Its stores showed the busy shard trimmed to the limit, and the other, with one region, at 25 kB after its first entry when last saved.
The checker had assumed that every shard passes the limit. It now loads enough to make that certain, and requires the trim of each region and not of any one shard.

Three more faults were planted outside CI. A policy that never trims and a consumer that holds nothing back were each caught in their one run. A policy that trims at once was caught in only 1 of 6 runs on a loaded machine.

| Seeds | Kind | Result |
|---|---|---|
| 801 to 840 | Without the wide clients | 38 passed. 823 and 838 met the locked database. |
| 841 to 903 | Wide | All 63 passed. |
| 904 to 963 | Wide, at 8234309 | 59 passed, and 932 is described above. |
| 968 to 991 | Wide, at 75784e7 | All 24 passed. |

## A second reading of the changes since 367f4e6

The reading was independent of their writing.

| Change | Verdict |
|---|---|
| 1d1cdc3, settling every upload without a receipt | The checker was wrong, and is now stricter. Read again from a copy of the failed run: all five stores hold the receipt of upload 13 at position 850, between 12 and 14. The 168 appended tags are each there once. They include `app92`, which the restored tablet parked, and `app99`, which the server named as overwritten and the model had never seen applied. That log was trimmed, so upload 13's own edits could not be read. A server that did skip a predecessor still fails, since the late upload is then refused or applies out of order. The new test fails with the old rule. |
| 23f6816, the apps' process group | Sound. Only the operator's interrupt stops reaching them; the kills and every verdict are the same. |
| 28dd8be, short histories under the race detector | Looser. Coverage showed five blocks of `internal/store` that only the long histories reach. CI plays those under the detector again, with the same seeds: they passed, in 140 s on six cores. |
| 3a420be, `TestLive` waits for both tablets | The test was wrong, and it gains an assertion. The client's guide allowed the gap during any sync, but P5 named only a sync that is cut. It now names both. |
| b8b2fe7, P1 for a second receipt | As strict. The run still fails under P2, and a planted fault finds P1 harder to earn. |
| d3020f0, the wide checks | No looser. The old seeds keep their draws, deadlines and verdicts, and the new excuses need a revocation or a retention policy, which they never have. Their servers do look at the default policy every 0.5 s now. |
| 2bee490, waiting for a killed app's locks | A fix of the library, with a new test. Nothing in the checker changed. |
| 11b3f6f, half of the probes' requests name their regions | It takes no random draw, and both kinds of request are judged alike. |
| 186fa78 and 541fb74, the planted faults | The same faults, seeds, rounds and verdicts. The fsync patch follows its line. |
| d192738, hand-overs apart from elections | A benchmark's counter. Both numbers are reported. |
| 8234309, a rival for every other move | More work for the wide seeds, and no check is changed. |
| b5ca7d2, the simulator's test of a reused preparation | Looser, though not for a failure: its second run lost the heavy cohort's edits. That run is back, and the variant is a third. |
| dc4a73d, the simulator's requests in flight | Looser, likewise: the back office had 9 in flight during the faults on three servers, and not 16. It has at least 16 again. |
| bc805b5, more records before a trim by size is required | The test was wrong: one region's load need not pass the limit, and the old question ended at the first shard that answered. Each region must now be trimmed, after three loads of about 64 kB, so it is stricter. Seed 932's stores were gone, and were not read again. |
| 2d65fb1, 01f1575 and 75784e7 | Fixes of the system, with new tests and no old one changed. The last one's test fails without it. Seed 1004's "the feed has more" came 5 s after the faults, which is the deadline once a run has failed anyway. |
| The checker's own bundle decoder | It agrees with the format's page step by step, and imports nothing of the server's. Both decoders have one origin, so their agreement proves little; what they decode is still compared with the model of the uploads. |

No chaos run deletes enough to start the store's manual compactions, and few are busy enough to doze. So seeds 9101 to 9112, half of them wide, were played on a build that compacts every 0.2 s,
separates values from 64 bytes, may code only 4 kB of bundles a request, drops a core after 0.1 s and dozes whenever it has one. All twelve passed, with 20,802 acknowledged uploads.

The same reading found that requests waiting for a shard without a leader counted as congestion, so 96 of them for each core had a node refuse every other shard's tablets. `TestAShardWithoutALeaderKeepsNobodyElseOut` failed before the fix.

## The last independent check

By a reader who wrote none of the code. Reading the brief and the guides against the checker added five entries to [what it leaves out](../docs/promises.md#not-checked-under-faults).
The largest is that its tokens cover whole regions, so a leak between one region's types would show only in a dictionary. Every record of its has raw bytes, which raised the doubt that it never sees a bundle.
A coverage build settled that: three seeds decoded 12,374.

| Commit | Run, always wide | Result |
|---|---|---|
| 24d17b8 | Seeds 2001 to 2040, and 2201 to 2203 for coverage | All 43 passed. |
| 24d17b8 | `sim check`, seed 2101, over loopback. Two of five servers frozen for good after 125 s of 180 | **Failed** "everyone finishes": a consumer had not caught up in two minutes. The record was not checked. |
| df0f1a4 | The same seed, faults and limits, after the change below | Every promise held, with 32,466 uploads. All had finished 23 s after the load. |
| ada76e3 | Seeds 3001 to 3200, half on three servers and half on five, twelve at a time | All 200 passed: 2,226 faults of all 21 kinds, 377,514 acknowledged uploads, 5.9 million versions and 1.1 million feed changes compared, and no repair. |
| ada76e3 | `sim check`, seeds 3301 and 3302, [on separate machines](figures-0.1.0.md#faults-on-separate-machines) | Every promise held in both. |

**The failure was the checker's,** and of the same kind as [the one on separate machines](scale.md#the-checker-on-separate-machines). A follower of the feed drew a new address for each call, from all five.
The meta shard's Raft log shows the consumer's cursor rising at each of its 29 commits after the load. Of the 118 s between them, 107.5 were whole timeouts of 2.5 s, and the rest of each gap was under 0.7 s.
Followers now finish at the surviving addresses. The reader who found it did not write that change, and judged it as strict: the deadline, the draws and the verdicts are the same, followers still try every node under load,
and `sim chaos` names all its nodes as surviving.

Seed 1004's "the feed has more" was read the same way. Its consumer committed a higher cursor 16 times in the 5 s that a failed run is given, the last 0.2 s before the end. It was catching up, and not stuck.

On separate machines, a power loss of all took the five in turn within 1.7 s. In the second run, two of the three survivors were the nodes whose disks the first had emptied. One of them was cut off from 7 s before the two
machines were destroyed until 7 s after, so no shard could commit until it had caught up. No server logged an error or a panic; the destroyed machines' logs were last read 9 s before their end.

## The check after 0.1.0

By a reader who wrote none of the server. The checker as it stood could hardly reach what had been added since the release:

| Path | Why it was missed | Now |
|---|---|---|
| The door | Probes did not knock, and a tablet's knock ended at its proxy. Nine probes never fill a queue of turns. | Half of the devices knock. The strained build has four turns. |
| Kept replies | They need one request three times, and each probe has its own cursors. | Crews. |
| Passed-on reads, leaders that move for CPU | Nodes on one machine are equally busy. | They feign it. |
| Mixed releases | Never played. | `--upgrade-from`. |

Feigning was not enough. The first two strained seeds passed with only 2 reads passed on, because nothing goes to a peer within ten seconds of a new connection, and the faults leave no such gap.
With half a second, the next four passed on 859. The report now gives the nodes' counters, so that an empty pass shows. A stale kept reply and a read passed to a lagging node were planted, and both are caught.
The old seeds keep their draws, clients and verdicts.

| Commit | Run, always wide | Result |
|---|---|---|
| 864822e | Seeds 6001 to 6100 | All 100 passed: 1,092 faults of all 21 kinds, 183,812 acknowledged uploads. |
| e0721bf | `--strained`, 6101 to 6180 | All 80 passed, with 122,898 uploads. |
| e0721bf | `--upgrade-from` 0.1.0, five servers, 6403 to 6432 | 29 passed. **6419 failed:** a node panicked. |
| d8a51ba, with the fix | Seeds 6601 to 6700 | All 100 passed: 1,088 faults of all 21 kinds, 165,899 uploads. |
| d8a51ba | `--strained`, 6701 to 6760 | All 60 passed: 663 faults, 88,778 uploads, 13,553 knocks turned away, 16,524 reads passed on, 1,249 kept replies sent, 418 hand-overs. |
| d8a51ba | `--upgrade-from` 0.1.0, five servers, 6441 to 6470 | All 30 passed, with 75,671 uploads. So did 6419, which shows little: its damage fell on other files. |
| d8a51ba | `sim check --crowd`, seeds 6801 and 6802, [on separate machines](figures-0.1.0.md#faults-on-separate-machines) | Every promise held in both. They were not repeated on the next commit. |
| a0b25ec, with new limits on turns and waiting uploads | `--strained`, 7001 to 7070 | All 70 passed, with 101,239 uploads. That build fixes the number of turns, so only the next row meets the new formula. |
| a0b25ec | Seeds 7101 to 7140 | 39 passed. **7128 failed:** a node did not stop within 30 s. |
| a0b25ec | `--strained --upgrade-from` 0.1.0, five servers, 7201 to 7212 | All 12 passed, with 29,684 uploads. |
| a0b25ec, with the test disk mended | 7128, and 7401 to 7413 with 20 rounds of only stops, slow disks and blackouts | All passed. The thirteen had 218 stops and 236 slow disks. |

**Seed 7128 was the checker's.** Its node got SIGTERM 34 ms after its fsyncs were slowed to 2.56 s. That fault ended 1.5 s later, but the test disk stopped following its conditions at the signal, so it stayed slow through the store's last flush.
A dump of another such stop showed that flush asleep in the test disk's fsync, 15 s after the signal. The disk now follows its conditions until the process ends; the seed's faults, times and verdicts are the same, and its stop takes 5 s.
A disk that really stays that slow still ends a stop after 30 s with exit status 1, as is meant for a hung one.

**Seed 6419's failure was the server's, and 0.1.0 has it too.** A bit was flipped at byte 600 of the store's manifest of 612. The node started, replayed its Raft log, and at entry 111 met a table that lacked two of its groups.
The fault had since emptied that disk, so the cause was found on a new store. Pebble takes any bad record of its manifest for a torn end, and opens what came before. Mostly that is an older store, which replay repairs.
But the first record lists the files, and only the second gives the last sequence number. Without it the store looks empty, and each old row reappears when new writes reach its number.
The panic was luck: such a node could as well have answered wrongly. The store now refuses a manifest that lacks either record, unless it is the database's first.
`TestDamagedManifestHidesNoStoredRow` flips a bit in every byte and cuts at every byte, and fails without the change. No check was changed. It needs a restart, no compaction since, and damage to a few dozen bytes, which is why no earlier seed had met it.

**The upgrade was also played with the shipped builds,** at e0721bf and at d8a51ba. 0.1.0 formed five nodes and imported 200,000 records. Each release's `sim check --wide` then ran at once, while the nodes were upgraded in turn.
While they were mixed, one of each release was killed, one of each had its disk emptied, and then all were killed. Every promise held for both checkers both times, with 25,994 and 23,721 uploads.
The records exported through each node equalled those from before. A 0.1.0 tablet's queued edit applied once under the new library, and a 0.1.0 backup verified.

**On separate machines** other programs took all the cores of two servers, so the real meter acted: in the first run the nodes passed on 11,792 reads and sent 454 kept replies.
Those two still led between 7 and 24 of the 66 shards at 99% of their CPU, where the guide had said that a third leave every two seconds. The balancer leaves idle shards where they are, and the checker uses eight regions.
The guide now says so. Which shards had moved was not recorded. No server logged an error; the destroyed machines' logs were last read about 45 s before their end.

## Calls, moves, files, rules and restores

**Moves join the regions' histories.** A record arrives with what it held in its source, so the regions can no longer be replayed one by one. Making an arrival wait until its source has reached the departure can deadlock, when two records change places.
It waits only for the source's earlier uploads that name its record. A real history always has such an order, so a replay that is stuck is a violation.

**Restores are judged by their end.** After a restore, tablets offer their edits again in any order, under new positions. A model for each epoch would need every probe to follow a change of epoch. Instead apps leave a tag with each call, and each tag must end in the records once, or have been shown as a problem and be absent.

**Rules have a window of doubt.** For five seconds a new rule may or may not bind. There the model takes the receipt's word, and the inspector checks the times.

**Replicas are compared by their answers.** Opening their stores would tie the checker to the format that it checks. The price is that a follower's receipts are not read.

**A build tag after all.** Patches to exact text broke with nearly every change to the server. Hooks now come from the tag `testhooks`, and settings from `node.Config`. The patch that cut small snapshot chunks is gone, since stored chunks are now 3 kB.

| Found by | What | Now |
|---|---|---|
| The first run against the old library | Calls that applied in part, and moves that the model of one judge cannot explain | They passed once the library sent calls and moves |
| 5 of 9 new seeds | During a fault, a retry of an acknowledged file was told to start again from byte 0 | Fixed in the server |
| 5 of 9 | A `moved` conflict dropped the place that its edit had set, where `deleted` kept it | Fixed in the server |
| Writing the model | A call that met a moved record blocked nothing, so a later call could edit someone else's record in place of the one that it failed to create | Fixed in the server |

The checker was wrong four times. It had not expected `deleted` to keep the edit's place, and then expected that of 0.1.0 nodes during an upgrade too. It recorded a `seen_place` for office edits, which JSON cannot carry. And it called a snapshot needless that a version 1 device had been sent.
Such a device cannot read a log with appended items, so that is now excused, but only where another probe has seen such an item in the versions concerned.

## The check before 0.2.0

By a reader who wrote none of the code. All seeds were new and wide, and ran on twelve 8-core machines. About 40% were plain; the rest had `--strained`, `--restores`, `--race` or `--upgrade-from` 0.1.0.

| Code | Seeds | Failed |
|---|--:|---|
| 899bbc6 | 354 | 20620 and 20733; 20322; 20017 and 20409; 21019 |
| With the first two fixes below | 413 | 22914 and 23016 |
| With the checker mended | 202 | 25011 |
| 77c6cbd | 201 | 26416 |
| 7ecca04 | 354 | 28715 |
| 80f3ac1 | 122, cut short by the next fix | 30509. One more, 30114, could not be played: the copy of a paused node's disk failed |
| 4122bb8 | 219, likewise | 32414 |
| 7039a0a, with every fix below | 172; five more were stopped unfinished | None |

Six faults of the product were fixed. Each has a test that fails without its fix.

| Seeds | What | Test |
|---|---|---|
| 20620, 20733 | After a restore, the app was told that an edit had not applied, and then it did. The edit was in an upload whose content was still in memory when its premise failed. | `TestAnEditOnItsWayAtARestoreIsNotSentOnceItIsAProblem` |
| 20322 | A retry of a stored file was told to start again, with one holder's disk empty and the other just cut off. A failed question counted as "no copy". A node's absence could also count from an earlier one; the logs do not tell which it was, and only the first has a test. | `TestARetryStartsAgainOnlyOnceEveryHolderSaysThatItLacksTheFile` |
| 25011 | A snapshot went where the log was under half its size. The log was held only against an estimate: of the group's present size, and under its model. A server that logged each such choice showed a log of 783 bytes losing to a snapshot of 1,842. | `TestAShortLogIsSentAfterItsGroupHasShrunk`, `TestALogThatShrinksInZstdIsSent` |
| 26416 | A store was cloned while open, and the original showed an append twice for one request. The edit waited behind a guard while the clone sent it. It applied once. The run had overwritten that store, so the cause was inferred, and then reproduced. | `TestEditBehindAGuardNeverShowsTwice` |
| 30509 | The same in a restored store, when an earlier edit of the record was parked. | `TestParkingAnEditShowsNoLaterOneTwice` |
| 28715 | A backup succeeded without one shard's attachments. A node with an emptied disk takes its cluster for one of 0.1.0 until it hears otherwise, and listed no files. That too was inferred, and then reproduced. | `TestANodeWithAnEmptyDiskListsNoFilesUntilItKnowsTheCluster` |

**Left open in 0.2.0,** and fixed since. None lost or doubled stored data.

- Seed 32414: a retry of a stored file was told to start again, while its holders had been away for longer than the dead-after time, 2 s there. The server then asked for the bytes on purpose, which P2 does not allow for. [It now waits for them](attachments.md#found-by-the-checker).
- Two snapshots of about 1 kB went where logs of under half that would have done. Both were to devices that take whole replies in zstd. [Their log was measured before it was compressed](#the-needless-snapshots).
- By the code, an edit that is made during a live reply and sent by a clone could show twice until the original's next request. `TestAnEditThatACloneSendsDuringLiveShowsOnce`

The checker was wrong in three ways, and a second reader checked each change:

- It priced a version at its even share of a long block, which no server could have sent alone (20017, 20409). It now compresses just the missing versions. Those two seeds may have met the third fault too, which was at first put down to this.
- It dropped the lost place from a move that was first sent to old nodes, and then expected it (21019, 22914, 23016).
- After six minutes of load it spent the deadline on resending 1,823 abandoned uploads one by one. Writers are now settled side by side, within the same deadline.

A planted stale reply went uncaught once, in rounds too short to use the cache. They now repeat until twenty replies have come from it.

**On separate machines,** five 2-core servers ran under `sim check --wide --crowd --trim`. The faults were power loss of one, of two and of all, a full and a one-way partition, a pause, an emptied disk, and power loss of all while two were cut off, with two other disks emptied.

| Commit | Load | Uploads | Result |
|---|---|--:|---|
| 899bbc6 | 6 min | 85,202 | Missed its deadline in the checker's own resending. Its record was not checked |
| 0674376 | 6 min | 85,237 | One needless snapshot |
| 7ecca04 | 6 min | 84,912 | Every promise held |
| 4122bb8 | 3 min, with no disk emptied and no power loss of one | 40,887 | The two needless snapshots above. All else held |

The feed's follower took 23 to 60 s to finish, and every other device under five. It reads small pages on purpose, and falls behind.

## The check before 0.3.0

By a reader who wrote none of the release, but for the two fixes below. All seeds were new to their code, and wide. Seeds ran on eight 8-core machines, and on one of 32 cores.
About 45% were plain, a third of those with only power losses, kills, partitions and bad disks. The rest had `--strained`, `--restores`, `--race`, or `--upgrade-from` 0.1.0 or 0.2.0.

| Code | Passed | Failed |
|---|--:|---|
| e2bc2a9 | 492 | 41143 and 41615 reported P3; 41034 and 41510 could not be played. All four were the checker's. The strained batch was cut short |
| With the fix for snapshots, and the wider checker | 38 | None |
| 2930686 | 422; eight more were stopped unfinished | None |
| e82d806, with every fix below | 238: 96 plain, 30 strained, 40 with restores, 30 from 0.1.0, 36 from 0.2.0 and 6 under the detector | None |
| f5db84e, which also [sends tablets on from a slow disk](health.md#a-sync-that-is-stuck-in-a-read) | 308: 126 plain, 84 strained, 42 with restores, and 28 from each release. 485 of their faults were slow disks | None |

The last row had 1,046,409 acknowledged uploads. Its slow disks slow only syncs, so a stuck read is left to that change's own test.
The row before had 3,428 faults and 659,247 acknowledged uploads. It compared 11.2 million versions and 10,754 downloads of files, and followed 15,258 moves.

**The checker had a blind spot.** It gave every upgrade the excuses that 0.1.0 needs. So a mix of 0.2.0 and 0.3.0 met no files, rules, users, atomic uploads or office moves, though this release changes how nodes store and copy files.
The excuses now depend on the old binary's module name. A new client, the recycler, checks that an id is freed after a move and a delete, and no sooner. Both ways of breaking that were planted, and both are caught.

### The needless snapshots

The guess had been that a log is measured before it is compressed. 8,517 random syncs against the planner alone did not show it: their snapshots repeated the same text as their logs, and shrank as well.
So a server was built that logged each snapshot of a held group, with what the log would have cost. Three such nodes ran under `sim check --wide --crowd --trim` for 150 s, and one was paused for 10 s at a time so that probes fell behind.

| Planner | Uploads | Snapshots logged | Dearer than the log in zstd | The check |
|---|--:|--:|--:|---|
| As in 0.2.0 | 35,853 | 187 | 4, all to devices that take whole replies in zstd | **Failed** on one: 526 bytes, for a log of 626 that compresses to 186 |
| Fixed | 38,102 | 243 | 0 | Passed |

The second run had eight pauses, and the first three. Such a device gets its log plain, since the gateway compresses the reply. The planner held that size against a snapshot, which is compressed already.
It now compresses the log to price it, but only where the snapshot would otherwise win, so an ordinary sync pays nothing. Sending such a log as zstd blocks would have mended the price too, but would lose what the tables of one reply share; that was not built.
The check is unchanged. `TestALogThatShrinksWithItsReplyIsSent` fails without the fix. Seed 607 in virtual time, on code from before the fix, failed in the same way: 548 bytes for 210, to such a device.

### Found by reading

The reading covered the parser of edits, the arena, the store's caches of absent ids, moves, pages and models, tombstones and redirects, the tablet's postponed commits, group commit, link health and admission. It found two faults, the second in the fix for the first.

| What | Test |
|---|---|
| A sweep that stalled while an id was freed, used again and moved to the same region would have dropped the live redirect. Redirects now have a stamp. | `TestALateSweepLeavesANewRedirect` |
| Ids share 1,024 stamps. So another record's move could leave a dead redirect in place, and a create was told `moved`: 1 to 8 of 600 ids, in each of five runs. Such redirects are now followed again. | `TestIDsAreFreedWhileOtherRecordsMove` |

### Where the checker was wrong

A second reader found all three changes as strict.

- **41143 and 41615:** "upload 20 follows number 19, but applied after upload 19". A backup held a call that waited for a receipt. The original and the restored store each sent a new upload 19, and then that call as 20, with the same content.
  The restored store's problems show that its 19 and its 20 were refused. But the checker judged the original's 20 by the last frame sent. It now requires one of the predecessors that the upload named before its receipt. The stores of 41615 fit this, but had been restored again.
- **41034 and 41510:** the old-disk fault followed an emptied disk within a millisecond, and made no copy at all. So the node had yet to make its folder. The fault now makes it first. 30114 was probably the same. In 41510 the upgrade was then never finished, which was reported too.
- **The planted "skipped update"** failed once, when the other 19 were caught. The servers stopped at their own digest, so the checker reported P7 and the stops, and had no record to name P4 from. The skipped edit had stayed in its batch, where a later one could build on it.
  The planted bug now takes it out of the batch too, with the same seed, rounds and verdict. It was then caught four times of four.

### Changed tests

No test was removed.

| Change | Verdict |
|---|---|
| Slow tests moved under the tag `long` | The same tests, and CI runs each. Those outside the replica's package now run only under the race detector |
| CI leaves SQLite's translated code out of the race detector, runs the clockless parts at a low priority, and shares the explorer's 2,000 seeds among four processes | As strict. Each quarter must now meet every kind of event. The model check has 15 minutes and not 5, which bounds no promise. One more test now runs under the detector |
| `TestCoresFollowTheLoad` | As exact, for a new threshold |
| `TestResumeSkipsOnlyWhatWasSaved` | As strict. It had assumed that one region's upload is among the first twelve; now that one is always taken |
| `TestLoadAloneMovesNoLeader`, the audit's check of order, `TestDeletedDataLeavesEveryFile`, the memory cap on every node, `TestMoves` | Stricter. The first two regain what 0.2.0 had loosened |
| `TestBackupAndRestoreCommands`, `TestOpenAPIListsExactlyTheEndpoints`, the storm's counter, the busy node's hook, renamings | They follow the product, and assert as much |
| `sim age` erases less often above scale 0.004 | The same at the scale that had been run, with the same limits |
| The test disk forgets a deleted file's unsynced writes; the clock is a package; the checker runs in virtual time | Sound. No verdict changed. Virtual time leaves out five kinds of fault, which the runs on processes keep |
| From 0.2.0: "an upload that is not named" had malformed content | **Weaker:** it showed nothing about naming. A valid one is now sent too, and must be in the reply's table |
| From 0.2.0: the tablet's full disk has 16 MiB, not 8 | As strict. The fault takes all free space, and the spare file has a fixed size. Without that file the test fails |

### On separate machines

The servers and faults were those [before 0.2.0](#the-check-before-020), with six minutes of load.

| Commit | Uploads | Result | Finished, of the 120 s allowed |
|---|--:|---|--:|
| 2930686 | 87,667 | Every promise held | 103 s, of which the feed's follower took 76 |
| e82d806 | 83,857 | Every promise held | 48 s, of which the follower took 24 |
| f5db84e, also with a disk at 20 operations a second and one more power loss of all | 86,774 | Every promise held | 70 s, of which the follower took 45 |

No server logged an error in any of them. The follower reads small pages on purpose and falls behind under this load, so a longer run may miss the deadline for its sake.

## Single-record writes, resolutions, a mirror, and wider restores

A refused write to one record has no position, so the clerk then sends the same edit as an upload under the same key, and gets the first receipt for the model.
A resolution that is refused is taken out of the history, so any effect of it shows as a change that no call made.

| Added | Planted | Caught |
|---|---|---|
| Single-record writes | A failed write answered as saved | Yes, and in CI |
| Resolutions | A moved record's conflict stays open | Yes, and in CI |
| The mirror | No `appended_at` | Yes, and in CI |
| A reused id's revision | Creates ignore the floor | In 1 of 4 virtual runs, since moves keep the shards' positions close |
| Shared tablets, and the order of a tablet's edits | A call does not wait for an absent user's after a restore | In 2 of 4 virtual runs |
| A port for operators | A restore sends shards to the tablets' address | Yes, in the run that had such a port. Sending files there was not caught, since they then go to another address |
| The office's moves, and distances | A backup holds up no move | In none of 8 virtual runs, 6 of them with distances. A move takes about as long as the snapshots lie apart |

With the last two, and the order compared for parcels too, the runs met two real bugs: [calls on both rows](bugs/calls-on-both-rows-reverse.md), in seed 7, and [one that is open](bugs/call-overtakes-as-record-moves-back.md).

## Fuzzing

At 367f4e6, each of the eight fuzz targets, five in `internal/wire` and three in `internal/replica`, ran for ten minutes with no failure. The format of bundles has changed since.

For 0.4.0 each of fourteen targets ran for ten minutes, at 6e4a825 or 4ef0020, with no failure. Each had one worker on a busy machine, and the ten older ones spent part of that time shrinking inputs. The readers of tablets' stores, backups and imprints have no target.

| Target | Package | Inputs |
|---|---|--:|
| `FuzzBlocks` | `internal/format/wire` | 1,477,711 |
| `FuzzBodies` | `internal/server/office` | 1,209,117 |
| `FuzzCells` | `internal/format/flat` | 6,104,219 |
| `FuzzChunks` | `internal/format/wire` | 1,615,354 |
| `FuzzDecode` | `internal/format/codec` | 811,023 |
| `FuzzFiles` | `internal/bulk/importer` | 324,844 |
| `FuzzFrame` | `internal/replication/replica` | 2,429,024 |
| `FuzzFrames` | `internal/format/wire` | 752,214 |
| `FuzzLogRecords` | `internal/replication/replica` | 3,679,306 |
| `FuzzOpen` | `internal/format/codec` | 2,158,988 |
| `FuzzParseList` | `internal/format/wire` | 2,103,874 |
| `FuzzSegment` | `internal/replication/replica/wal` | 2,957,956 |
| `FuzzUploads` | `internal/format/wire` | 2,456,983 |
| `FuzzValues` | `internal/format/record` | 3,749,690 |
