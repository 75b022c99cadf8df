# one-table-stops-the-connector

- **Found by:** An independent tester (a model), as `open-transaction-hides-reloaded-table`, `new-partition-stops-all-publishing`, `locked-table-stops-all-publishing` and `connector-deadlocks-migration`.
- **How it showed:** An open transaction on one table kept another's reloaded rows back, under "0 s behind". A new partition or a lock stopped every table. A migration was rolled back with a deadlock.
- **Cause:** The connector planned, waited and locked for all tables together, and a copy that was due did not count as lag.
- **Fix:** Each type waits alone, and no read waits for a lock. A copy waits only for writers from before its own tables were published, and counts as lag. A new partition gets its siblings' replica identity. See [the design](../postgres-schema.md).
- **Cost:** A row of a locked table is written to `grouplog.deferred`.
- **Test:** `TestAnOpenTransactionHoldsUpNoReload`, `TestANewPartitionGetsTheIdentityThatAJoinNeeds`, `TestALockHoldsUpOnlyItsTablesTypesAndFailsNoMigration`, `TestACopyCountsAsLagAndGoesOnInTheNextSession`.
