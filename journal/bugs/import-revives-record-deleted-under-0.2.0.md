# An import revived a record that was deleted under 0.2.0

**Found by** a model testing import and export in release 0.3.0.

**How it showed.** A record was exported and deleted under 0.2.0. After the upgrade, importing the export brought it back, with status 0.

**Cause.** 0.2.0 left no tombstones, and the upgrade made none.

**Fix.** The view remembers that the cluster has come from a format below 3. Each shard's leader then reads its logs once, gives a tombstone to each deleted id that has no record or redirect, and marks the shard. Imports and searches wait for that mark.

**Cost.** A field in the view and a row in each shard. After such an upgrade, imports get `unavailable` until the logs have been read, which was not timed on a large cluster. Clusters that come from 0.3.0 read nothing.

**What remains** is `trimmed-delete-of-0.2.0-revived`, which has a script in `internal/lab/openbugs`. A delete that the log had lost by the upgrade, of a record that no import had named, has left no trace. Nor is the log of a cluster read that went through 0.3.0, since nothing says that it is older.
Making a conflict of every exported row that finds no record in an old table was rejected: it would stop every row that is added to an export.

**Test.** `TestAnImportRevivesNothingThatAnEarlierReleaseDeleted`, on the data of each release.
