# After another's move, a slow attach is not shown, and conflicts with its tablet's later edits

**Open**, but for the third form.

**Found by** a model testing this release's fixes.

**How it shows.**

1. Another user moves the record during the copy, and a sync brings that. Once `Attach` has returned, reads lack the photo until the next sync. A later delete is refused as `changed`, and a later patch of the field gets `overwrote`.
2. With a retake in the new region during the copy, the first photo replaces it. The retake is kept in a conflict.
3. Of two slow attaches on either side of the tablet's own unsent move, the second got `overwrote` against the first.

**Cause.** In 1 and 2, the patch is queued in the region of its call, and learns of the move only from the server's answer. In 3, the patch handed its value on only to later patches in that region.

**Fix of 3.** It hands it on to those in the region that it is queued for, too. `TestSlowAttachesOnEitherSideOfAMoveHaveNoConflict` shows it.

**What was weighed for 1 and 2.** Neither was built.

- Moving the patch when its id leaves one region and shows in another. A log does not tell a move from a delete, and ids are unique only within a region, so this can take another record for it. A 0.3.0 node would attach the file there, and an edit of that record would end the patch with no problem.
- Asking the server where the record is, in each sync during a copy, is sound. It needs a call that changes nothing and follows its record, which the queue does not have.

**Test.** The script in `internal/lab/openbugs`, which is expected to fail.
