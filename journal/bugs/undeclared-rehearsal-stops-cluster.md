# A rehearsal while the real cluster was down stopped that cluster

**Found by** the model that fixed [old-nodes-save-edits-after-restore](old-nodes-save-edits-after-restore.md), as that fix's price.

**How it showed.** The whole runbook was rehearsed during an outage. The real nodes then exited at each start, until `serve --ignore-epoch`. The rehearsal's points were also the backup's latest.

**Cause.** There was no way to say that a restore is a rehearsal.

**Fix.** `restore --rehearsal`, or `tablets release --rehearsal`. Such a cluster gives no proof, says what it is in `status`, and refuses to back up into a place that holds another epoch. [It cannot become real](replace-undoes-later-revocation.md).

**Test.** `TestARehearsalStopsNoClusterThatWasDown`. It fails if a rehearsal gives a proof, or may back up into the real place.

**Narrowed.** [The release now demands](../takeover.md#the-word-always) `--replace` or `--rehearsal`. It stays open for `restore --hold-tablets=false`, which no release follows, and which counts as `--replace`.
