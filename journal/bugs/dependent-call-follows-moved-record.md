# A call followed its moved record, although the condition before it had failed

**Found by** a model testing the tablet library.

**How it showed.** A conditional claim, in one call with another record, could not follow its record to a new region and became a problem. The next call on that record followed it and applied.

**Cause.** The server blocks nothing after `moved`. The tablet sent the second call on before it looked for dependents, and then looked in the old region.
Likewise, a waiting call knew only the first region that its record had gone to, so it missed a condition that failed in the second.

**Fix.** `takeBack` aborts a call that would follow a record whose premise has failed. Each hop of a call updates where the record's later edits are going, also those that are being offered again after a restore.

**Cost.** None on a path without moves.

**Tests.** `TestCallDoesNotFollowItsRecordPastAFailedCondition`, `TestCallWaitsForAConditionThatFollowsItsRecordTwice`.
