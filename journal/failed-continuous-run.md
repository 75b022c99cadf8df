# One failed run with continuous backups

**The problem.** `TestContinuousBackupsHaveAllUpToTheirPoint` failed once on e4627a7c, on 32 cores beside other tests, after 79 s. The summary kept only its first twelve lines, which end before its first restore.
**The cause is not known,** and it may be a loss. `.ci/run` now prints a failed test's last lines too.

## What was played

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

What has not been played is many runs with a core for each node, which is how the failure came about.
