# Calls on both rows of a moved record applied in reverse

**Found by** the model that fixed [second-user-overtakes-on-moved-record](second-user-overtakes-on-moved-record.md), as what that fix left.

**How it showed.** A sync was cut after the south and before the north, so the tablet showed a moved record in both. One user appended to the old row and then to the new. The list had the second step first.

**Cause.** A row in each region was taken for proof of two records. Regions are downloaded at different times, also within a sync that completes.

**Fix.** Before a sync relies on two rows being two records, it asks a node where they are, in a request that does nothing else (`SyncRequest.locate`). Unless the node finds the earlier call's record where it was, and not leaving, the later call waits until the earlier one is answered, or its table is up to date and still has the record (`device/namesakes.go`). A 0.3.0 node does not answer, so the call waits.

The question has since been replaced by [a check in the leader](../moved-calls.md#order).

**Failed attempts.** Always waiting is complete and simpler. But copies of a store then number their uploads differently whenever ids repeat in two regions, and park edits: `TestKilledAtEveryStorageWrite` failed. A question changes no number.

The first fix trusted two rows if one reply of at most 16 KiB had brought all changes. That left a record which moved while the node prepared such a reply. The question has replaced that flag.

**Cost.** A queue that edits one id in two regions takes a second request, and the later call waits while the earlier one's region is unavailable. Not timed.

**Tests.** `TestCallsOnBothRowsOfAMovedRecordKeepTheirOrder`, `TestCallsKeepTheirOrderIfTheRecordMovesWithinAShortReply`, `TestOneIDInTwoRegionsCostsNoRequest`, `TestALiveSyncSavesOneIDInTwoRegionsWhileTheAppKeepsEditing`. `TestReplyCutAnywhere` edits one id in two regions, so its proxy now lets the question through before it replays and cuts the recorded reply.
