# A failed add still showed on a record whose move waited

**Found by** an independent tester (a model).

**How it showed.** Ana added 5 hours, Ben moved the record, and Ana lost its table. Her add failed, but the move's target showed it, and 10 once it was made again.

**Cause.** With no row in its source, a move shows the record that it has stored. The purge had frozen the move, so that record was never worked out again.

**Fix.** A frozen move forgets that record when an earlier edit fails.

**Rejected.** Subtracting the add. A failed patch could not be taken out, since only fingerprints of the old values are left.

**Cost.** The record is out of view until a user who may read its table has synced.

**Test.** `TestAFailedAddLeavesAWaitingMoveWhoseSourceIsForbidden`.
