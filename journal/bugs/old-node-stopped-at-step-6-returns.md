# Old nodes that were stopped only for the release saved writes when they booted again

**Found by** an independent tester (a model), in [the operator's word](../takeover.md#the-operators-word) on a restore.

**How it showed.** The release said to stop the old nodes, and then succeeded. One booted, heard of the restore, and acknowledged a write.

**Cause.** It had been in service at the epoch's time, and so took the restore for a rehearsal.

**Fix.** [Such a release needs `--replace`](replace-undoes-later-revocation.md). If the nodes were stopped between two runs of `restore`, the cluster gives that proof by itself.

**Failed try.** It first gave that proof although the second run had seen the nodes too, which `TestARehearsalOfTheWholeRunbookStopsNoClusterThatWasRunning` caught.

**Test.** `TestARestoreThatTheOldClusterHasOutlivedNeedsTheOperatorsWord`. It fails without the release's refusal. `TestAnOldNodeThatWasStoppedBetweenTwoRunsOfItsRestoreStaysStopped` fails without the proof for two runs.
