# A second restore doubled a call that the app had retried, or that 0.3.0 had followed

**Found by** the model that fixed [second-restore-doubles-edit](second-restore-doubles-edit.md), as what that fix left.

**How it showed.** An add of 8 failed after one restore, and the app resolved the problem by making it again. Or it followed its record under 0.3.0. The backup that was restored next held the first add, which gave 16.

**Cause.** Neither call was linked to the upload that it had first applied in.

**Fix.** If `Resolve` is given a failed call's own edits again, with an add or an append among them, the new call inherits the old one's links, and is skipped where that has applied (`sqlstore/retried.go`). Conditions may differ. Other values, or an `Apply` apart from `Resolve`, make another edit, and each applies once.

A call that had failed in its first receipt got its links only at the next restore, too late for a retry before that. If a copy of the store then saved it, both counted. A retry now makes them (the stories `retry-of-call-*`).

Opening a store of 0.3.0 links each call that has followed its record to the offered uploads that still name it (`mendVacated`). That release gave up their receipts, so a success proves nothing, and the call is parked.

**Rejected.** Skipping a retried patch too: it would lose to the patches between the two. Skipping the call of 0.3.0: that loses it if the backup was made just before it reached its new region.

**Cost.** Such a call of 0.3.0 may be parked though it has applied exactly once. Store format 3 gains the column `vacated.inherited`.

**Tests.** `TestARetriedAddIsNotDoubledIfTheNextRestoreHoldsTheFirst`, and `TestAnEditThatFollowedItsRecordBeforeTheUpgradeIsNotDoubledByTheNextRestore`, whose store is one of today's with format 3 taken out.
