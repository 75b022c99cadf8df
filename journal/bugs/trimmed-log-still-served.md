# A new reader got removed values after `trim 0s`

**Found by** a model testing for leaks, through the office's read of a group, and by another through a sync that claims to have staged some log (`staged-claim-reads-trimmed-log`).

**How it showed.** A tablet had taken a group's snapshot. A value was then written, removed and trimmed. For ten minutes a token issued afterwards could read it.

**Cause.** A replaced snapshot keeps the log after it, for downloads that resume. The office's read did not look at what was trimmed, and a node cannot tell a download that resumes from a claim to one.

**Fix.** The office's read treats trimmed log as gone. `trim 0s` also commits an order to purge (`store/purge.go`): each replica drops its replaced snapshots and their log once it has trimmed. The order is a row, so a node that was away carries it out when it returns. [Other trims by hand](staged-claim-outlasts-trim-by-age.md) do so too.

**Cost.** `trim 0s` starts a group's download again if its snapshot has been replaced, and a value has been removed since. Each pass of maintenance looks for orders in each idle shard.

**Test.** `TestLogThatIsKeptForDownloadsReachesNoNewReader`.
