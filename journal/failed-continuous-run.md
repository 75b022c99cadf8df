# One failed run with continuous backups

**The problem.** `TestContinuousBackupsHaveAllUpToTheirPoint` failed once on e4627a7c, on 32 cores beside other tests, after 79 s. The summary kept only its first twelve lines, which end before its first restore.
`.ci/run` now prints a failed test's last lines too.

**The likely cause is a parked call that the office's list had twice after the second restore.** That loses nothing, the call counted once when both were forced, and 1d08ed4a has fixed it.
It makes this test fail on that commit. Since the message is gone, that is no proof that it did so then.

## How it was found

An independent tester (a model) first looked for a fault of the backup, and found none.

| Provoked, on d97795aa | Result |
|---|---|
| All nodes die after any one write or delete in the backup's folder. The folder was copied after each, and each copy verified | 275 states, all sound |
| The same, with writes and deletes up to 3 s late | 268 states. One lacked a file that was to follow, as the manual allows |
| The restored cluster writes no point before the second restore | Held |
| 20 other seeds in virtual time | **One failed:** a parked edit "is with the office 2 times" |

[The recorded load](record-0.7.0.md#tracing-the-wrong-reads) showed the same once, and a story of nine steps shows it every time. A call follows its record, the first restore loses it, the record moves again, and the tablet parks it.
After the second restore the tablet took its own parking for the server's word, and so a receipt for another copy's. It handed the call in again, in the region that it was made for.

The test restores a point that is under a second old, so it seldom loses such a call. With no point after the one that the test waits for, about 12 s are lost.

| That, with seed 3 on e4627a7c | Failed, with that message |
|---|---|
| As it was | 2 of 6 |
| With only the fix | 0 of 6 |

## What was played before

All of it ran on that commit, on three busy cores. Those runs acknowledged between a sixth as many uploads as the failed one and as many.

| Runs | What | Failed |
|--:|---|--:|
| 46 | The test as it is | 0 |
| 33 | The same, ending after the first restore | 0 |
| 8 | Its clock jump, cut link and blackout four times over, with all nodes killed and the backup verified after each round: 64 times in all | 0 |
| 32 | Two restores in virtual time, with old disks, blackouts and kills | 0 |
| 6 | The same, with half of the attachments reaching the backup up to 14 s late | 2 |
| 4 | The same, with more attachments, but none from the device that leaves, and no delay for a base | 0 |

**The two failures are the checker's.** It waits for a point after the leaving device has saved, and then demands that device's files too. The manual lets a slow file follow its point, and that device never returns to send it again.
In the failed run 12 s lay between that point and the restore, so this is an unlikely cause. The test is unchanged.

## Wrong guesses

- That a required count was zero. The lowest of the 46 runs compared 4 bases and 13 files.
- That another test's cluster took a port which the destroyed one had freed. By reading, a tablet then fails on the certificate, which has no code and so is no violation.
- That a duty which ends in mid-copy writes a point without marking its files as lacking. By reading, the point's own write then fails.
- That it was a fault of the backup at all. The test's tablets are judged too.

What has not been played is many runs with a core for each node, which is how the failure came about.
