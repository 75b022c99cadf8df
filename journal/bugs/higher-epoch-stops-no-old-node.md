# After `restore --epoch`, an old node that returns saves writes

**Found by** an independent tester (a model), in the fix of [old-nodes-save-edits-after-restore](old-nodes-save-edits-after-restore.md).

**How it showed.** The epoch was a day ahead. The old node was started again, and acknowledged a write.

**Cause.** `yieldsTo` takes the epoch for the time of the restore.

**Fix.** If the epoch is ahead of the clock, the restored cluster gives the proof of `--replace`, which needs no time. A node also counts a moment that is still to come as one at which it has not served.

**Rejected.** Sending the time along. Tablets carry only 64 bits, and the proof and the roster need them all.

**Cost.** It caused [a bug of rehearsals](rehearsal-ahead-of-clock-stops-running-cluster.md).

**Test.** `TestAnOldNodeStopsForAnEpochThatIsNotTheTime`. It fails if both halves of the fix are taken out, but either is enough for it. So `TestAnOldNodeThatWasStoppedBetweenTwoRunsOfItsRestoreStaysStopped` was added, which fails without that proof.
