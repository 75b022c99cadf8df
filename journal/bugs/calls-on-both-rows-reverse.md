# Calls on both rows of a moved record applied in reverse

**Found by** the model that fixed [second-user-overtakes-on-moved-record](second-user-overtakes-on-moved-record.md), as what that fix left.

**How it showed.** A sync was cut after the south and before the north, so the tablet showed a moved record in both. One user appended to the old row and then to the new. The list had the second step first.

**Cause.** A row in each region was taken for proof of two records. Regions are downloaded at different times, also within a sync that completes.

**Fix.** A call waits for an earlier one to its type and id in another region, whoever made it, until that one is answered or its table is up to date and still has the record (`device/namesakes.go`).

**Rejected.** Waiting only after a sync that was cut: a record can move between two tables of a whole one.

**Cost.** A sync takes a second request if its queue edits one id in two regions, and the later call waits while the earlier one's region is unavailable. Not timed.

**Test.** `TestCallsOnBothRowsOfAMovedRecordKeepTheirOrder`.
