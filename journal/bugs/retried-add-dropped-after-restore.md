# After a restore, the retry of an add that never applied was not counted if the office set the total

**Found by** a model testing the fixes to the tablet library. It was a regression of 49c6959.

**How it showed.** An add of 5 failed, the cluster was restored, and the user made the add again with `ResolveAll`. The office then set the total to 12. The server kept 12, not 17, and the tablet showed a `kept_server` problem.

**Cause.** `vacateFailed` notes every failed call as vacated, and its retry inherits the row. `tellSeenTotals` took any such row to mean that the add was offered again, so the server held it against the office's total.

**Fix.** `tellSeenTotals` ignores the rows of calls in their upload's `FailedFirst`. If another copy of the store has saved such a call, it leaves that list when the epoch ends, since a total may then have it.

**Cost.** None measured. No format changes.

**Tests.** `TestRetryOfAnAddThatNeverAppliedCountsOnTopOfANewTotal`, and `TestRetryThatACopyHadSavedIsHeldAgainstANewTotal` for the second half of the fix.
