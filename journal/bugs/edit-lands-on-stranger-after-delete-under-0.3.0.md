# An edit landed on a new record, if its own had been moved and deleted before the upgrade

**Found by** a model testing the upgrade. The fix of `deleted-id-follows-stranger` had missed it.

**How it showed.** Under 0.3.0 the office moved a record south and deleted it. After the upgrade it used the id again there. A tablet's patch from before followed the redirect, and changed the new record.

**Cause.** A trail ends at a delete's position, which only this release stores.

**Fix.** After an upgrade, or the restore of an older backup, each shard reads the deletes in its log once. It now also stores an end for each of those ids that is still free (`NoteDeleted`).

**Rejected.** Storing the end when a record is created over a tombstone: every create would have to read the tombstones. An end for every tombstone: a tombstone has only the id's hash, and stays when the id is used again, so a live record that had moved in would count as deleted.

**Not covered.** A delete that has left the log before a sweep has dropped its redirect. An id that is used again before the shard has read its log, which it begins about a second after the upgrade ends. A move in two steps under an earlier release has left no position to compare with.

**Cost.** One row is read and one written for each such id, once.

**Test.** `TestADeleteFromBeforeTheUpgradeEndsItsRecordsTrail`. The tester's script with the real 0.3.0 passes.
