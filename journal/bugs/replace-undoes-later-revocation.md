# A late takeover undid the revocations that were made since the restore

**Found by** an independent tester (a model), in [the operator's word](../takeover.md#the-operators-word) on a restore.

**How it showed.** A cluster was restored beside the real one, which then revoked a device and was lost. After `tablets release`, the device synced.

**Cause.** Access is read once, when `restore` forms the cluster. Letting `--replace` promote a rehearsal overlooked that.

**Fix.** A rehearsal never becomes real. If `restore` or a release has seen the old cluster with a quorum, the restored one notes that. A release then refuses, until the operator has restored again, or has repeated the later writes and revocations and passes `--replace`.

**Cost.** `restore` too waits up to 5 s for old machines that do not answer.

**Tests.** `TestARestoreThatTheOldClusterHasOutlivedNeedsTheOperatorsWord`, `TestARehearsalStopsNoClusterThatWasDown`. The first fails without the release's refusal, and the second if a rehearsal may become real.
