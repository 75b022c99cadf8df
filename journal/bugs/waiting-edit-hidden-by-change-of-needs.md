# Dropping a need hid a moved record with a waiting edit

**Found by** an independent tester (a model).

**How it showed.** Another user's edit waits, others move its record, and the app drops the need that has it. After a whole sync no read had the record.

**Cause.** A request kept its row only in the region that it was made for. And a record was fetched from a table that is not needed only if that was another than the edit's own, so not once it had come back.

**Fix.** A request keeps its row in any region, and the record is fetched wherever it is found. The store's invariant had the same narrow idea of a request's rows.

**Cost.** As for [`own-move-hides-unsaved-edit`](own-move-hides-unsaved-edit.md).

**Tests.** `TestAWaitingRequestKeepsItsReassignedRowOutsideTheNeeds` and `TestAWaitingEditFollowsItsRecordBackToATableThatIsNoLongerNeeded`.
