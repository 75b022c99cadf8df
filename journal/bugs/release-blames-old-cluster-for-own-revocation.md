# A release took a revocation on the new cluster for the old one's

**Found by** an independent tester (a model). [Another fix](release-undoes-revocation-in-backup.md) had caused it.

**How it showed.** Before `backup start`, the old folder's profile reached the restored cluster, which could not yet confirm a revocation. The operator repeated it as told, and the release still refused.

**Cause.** A call that did not succeed is logged without a position, so its epoch read as 0, which is an earlier one.

**Fix.** Such an entry is passed over once the new epoch has confirmed the same request, by the log of an old folder or the new one. Until then the release refuses, since the log cannot tell which cluster the call reached.

**Rejected.** Passing over every entry without a position: an old cluster whose backups are out of reach applies a revocation and answers 503 too.

**Cost.** The release reads one more log.

**Test.** `TestAReleaseExcusesAnUnconfirmedWithdrawalThatWasRepeated`, which fails without the fix.
