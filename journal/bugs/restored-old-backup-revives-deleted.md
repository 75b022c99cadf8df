# After the restore of a 0.2.0 backup, an import revived a deleted record

**Found by** a model testing recent fixes.

**How it showed.** A record was exported, deleted and backed up under 0.2.0. This release restored the backup, and an import of the export wrote the record again, with no conflict, though the feed still showed the delete.

**Cause.** Only an upgrade in place told the shards to [make tombstones from their logs](import-revives-record-deleted-under-0.2.0.md). A restored cluster is founded at the latest format, so it has no upgrade.

**Fix.** A restored cluster has `OldDeletes` if its backup's cluster had that, or an earlier format.

**Cost.** After such a restore each shard reads its logs once, and imports wait for that.

**Test.** `TestDeletesInAnOldBackupCount`.
