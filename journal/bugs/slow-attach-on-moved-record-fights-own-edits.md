# After another's move, a slow attach was not shown, and conflicted with its tablet's later edits

**Found by** a model testing this release's fixes.

**How it shows.**

1. Another user moves the record during the copy, and a sync brings that. Once `Attach` has returned, reads lack the photo until the next sync. A later delete is refused as `changed`, and a later patch of the field gets `overwrote`.
2. With a retake in the new region during the copy, the first photo replaces it. The retake is kept in a conflict.
3. Of two slow attaches on either side of the tablet's own unsent move, the second got `overwrote` against the first.

**Cause.** In 1 and 2, the patch is queued in the region of its call, and learns of the move only from the server's answer. In 3, the patch handed its value on only to later patches in that region.

**Fix of 3.** It hands it on to those in the region that it is queued for, too. `TestSlowAttachesOnEitherSideOfAMoveHaveNoConflict` shows it.

**Failed attempt at 1 and 2** (30c1593). Once the copy had the record's id in another region, requests asked a node where the record was, and a patch that had no value yet went there. The script passed.
But the patch then had two names, and the rules that order it among the tablet's own edits knew only one. So it could [land on another record](relocated-attach-lands-on-stranger.md) in silence, or [replace its retake](relocated-attach-replaces-retake.md), and the node's answer [told of other shards](locate-counts-unreadable-shards-writes.md).
The old bug always leaves a conflict that has the lost value, so the change was taken out.

**Rejected.** Moving the patch when its id leaves one region and shows in another. A log does not tell a move from a delete, so this can take another record for it.

**Fix of 1 and 2.** The node's answer no longer moves the patch. It is still sent to the region of its call, and follows from there, so it cannot reach another record. The answer only says [which row it is shown on](waiting-add-not-shown-after-move.md), and which later edits count as its record's.

**Tests.** Those that the failed attempt took with it are back: four stories of `TestASlowAttachEndsAsIfItWereAwaited`, with no exemption, `TestASlowAttachFollowsTwoMovesThatALiveSyncBrings` and `TestASlowAttachGivesWayToARetakeOnEitherRowOfAMovedRecord`.
