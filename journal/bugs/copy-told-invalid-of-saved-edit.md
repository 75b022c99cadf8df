# A copy of a store was told that a saved edit was invalid

**Found by** a model that played random stories on real stores.

**How it showed.** After a restore, a call on a shared tablet vacated its upload and was saved in another. The store's backup was put back, and showed the call as `rejected`, `invalid_edit`. A retry doubled it.

**Cause.** The upload had been sent with a Void under its first sum. The second copy got that receipt, and took the Void's rejection for its own edit's.

**Fix.** On a restored cluster, `invalid_edit` for an edit that is valid can only be a Void's. The whole call is parked with `sequence_reused`, also if this copy sealed the upload after the restore.

**Cost.** None.

**Test.** `TestCopyParksACallThatTheOtherHasVacated`, and "the clone is back first" in `TestCloneDoublesNoEditThatHadFollowedItsRecord`.
