# Calls on both rows of a moved record applied in reverse

**Found by** the model that fixed [second-user-overtakes-on-moved-record](second-user-overtakes-on-moved-record.md), as what that fix left.

**How it showed.** A sync was cut after the south and before the north, so the tablet showed a moved record in both. One user appended to the old row and then to the new. The list had the second step first.

**Cause.** A row in each region was taken for proof of two records. Regions are downloaded at different times, also within a sync that completes.

**Fix.** Two rows count as two records only while the tables are *in step*: the last sync finished, and all that it changed came in its first reply, of at most 16 KiB. Otherwise a call waits for an earlier one to its type and id in another region, until that one is answered or its table is up to date and still has the record (`device/namesakes.go`). A store of 0.3.0 starts out of step.

**Failed attempts.** Always waiting is complete and simpler. But copies of a store then number their uploads differently whenever ids repeat in two regions, and park edits: `TestKilledAtEveryStorageWrite` failed. Counting any single reply as in step left the bug for a record that moved during 24 MB of other tables.

**Left.** The record can move while a node prepares one short reply, which takes milliseconds unless a shard is slow. No script shows that. A node could close it by saying, at the end of a reply, that no record has left its tables meanwhile.

**Cost.** Out of step, a queue that edits one id in two regions takes a second request, and the later call waits while the earlier one's region is unavailable. A sync that changes records writes the flag twice, without waiting for the disk. Not timed.

**Tests.** `TestCallsOnBothRowsOfAMovedRecordKeepTheirOrder`, `TestOneIDInTwoRegionsCostsARequestOnlyAfterALongReply`.
