# A backup could hold the values that a trim had removed

**Found by** the model that wrote the code, which listed it, as `backup-keeps-trimmed-values`.

**How it showed.** It was found by reading.

**Cause.** A replica that had missed an operator's trim gave a backup its snapshot before it had carried that out.

**Fix.** Such a replica refuses a backup as it does a reader. A continuous backup asks the next replica, and one by hand tries another cut.

**Cost.** A leader that has no room to carry out a trim holds up backups by hand.

**Tests.** `TestAReplicaIsOverdueFromATrimsReportUntilItHasTrimmed`. That passed when neither kind of backup asked, so 0.7.0 adds `TestNoBackupHoldsWhatATrimHasRemovedFromTheOtherNodes`, which then fails for each.
