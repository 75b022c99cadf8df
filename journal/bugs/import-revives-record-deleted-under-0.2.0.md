# An import revived a record that was deleted under 0.2.0

**Found by** a model testing import and export in release 0.3.0.

**How it showed.** A record was exported and deleted under 0.2.0. After the upgrade, importing the export brought it back, with status 0.

**Cause.** 0.2.0 left no tombstones, and the upgrade made none.

**Fix.** The view remembers that the cluster has come from an earlier release. Each shard's leader then reads its logs once, gives a tombstone to each deleted id that has no record or redirect, and marks the shard. Imports and searches wait for that mark.

**Cost.** A field in the view and a row in each shard. After such an upgrade, imports get `unavailable` until the logs have been read, which was not timed on a large cluster.

**What remains** is [a delete that the log had lost](trimmed-delete-of-0.2.0-revived.md).

**Test.** `TestAnImportRevivesNothingThatAnEarlierReleaseDeleted`, on the data of each release.
