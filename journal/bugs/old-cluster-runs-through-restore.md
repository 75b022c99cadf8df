# An old cluster that ran through a restore went on saving writes

**Found by** the model that fixed [old-nodes-save-edits-after-restore](old-nodes-save-edits-after-restore.md), as what that left.

**How it showed.** The operator skipped the runbook's first step. Every command succeeded, and both clusters acknowledged writes.

**Cause.** A cluster that was running took any restore for a rehearsal, and nothing asked the operator.

**Fix.** The command that lets tablets in asks the old nodes for their status, and refuses while they have a quorum, unless this is a rehearsal. Nodes that are out of reach stop when they hear, if they were paused or cut off from their backups, or after `tablets release --replace`. [The options](../takeover.md).

**Cost.** A release waits up to 5 s for machines that do not answer. A rehearsal beside the real cluster needs `--rehearsal`.

**Tests.** `TestNoTabletIsLetInWhileTheOldClusterRuns`, `TestAnOldClusterThatRanOutOfReachStopsOnTheOperatorsWord`. The first fails if the old nodes are not asked, and the second without the proof of `--replace`.
