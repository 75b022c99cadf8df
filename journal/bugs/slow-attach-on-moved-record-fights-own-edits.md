# After another's move, a slow attach is not shown, and conflicts with its tablet's later edits

**Found by** a model testing this release's fixes.

**How it showed.**

1. Another user moves the record during the copy, and a sync brings that. Once `Attach` has returned, reads lack the photo until the next sync. A later delete is refused as `changed`, and a later patch of the field gets `overwrote`.
2. With a retake in the new region during the copy, the first photo replaces it. The retake is kept in a conflict.
3. Of two slow attaches on either side of the tablet's own unsent move, the second got `overwrote` against the first.

**Cause.** In 1 and 2, the patch is queued in the region of its call, and learns of the move only from the server's answer. In 3, the patch handed its value on only to later patches in that region.

**Fix of 3.** It hands it on to those in the region that it is queued for, too. `TestSlowAttachesOnEitherSideOfAMoveHaveNoConflict` shows it.

**Fix of 1 and 2.** Once the copy has the record's id in another region, requests ask where the record is (`SyncRequest.locate`), and a sync that has just brought that row makes one more request to do so. The node follows the redirects. The patch then goes to that region, with the `followed` that a receipt would have given it, so it reaches no other record that takes the id there. The answer comes before the receipts, so a retake in the same request is not missed. See `device/whereabouts.go` and `sqlstore/relocate.go`.

Only a patch that has no value yet is moved. One that has it is also in backups of the store, and copies that sent it to different regions could apply it twice.

**Rejected.** Moving the patch when its id leaves one region and shows in another. A log does not tell a move from a delete, so this can take another record for it.

**Left.** The patch still learns of the move only from its receipt, as before, if the copy ends between the download and the answer, if the node is of 0.3.0, or if an absent user's edit of the record waits in the old region.

**Cost.** A new field and a new frame in the protocol. Each request reads the table of late patches, which is mostly empty. A request that asks can wait a second for an unavailable region. Not timed.

**Tests.** `TestASlowAttachEndsAsIfItWereAwaited`, `TestASlowAttachFollowsTwoMovesThatALiveSyncBrings`, `TestASlowAttachGivesWayToARetakeOnEitherRowOfAMovedRecord`, `TestASlowAttachThatHasFollowedAMoveReachesNoOtherRecord`.
