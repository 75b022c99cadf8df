# A slow attach that had followed a move landed on another record

**Found by** a model testing this release's fixes.

**How it showed.** Another user moved a record during an attach, and deleted it. The tablet created a record with that id there, and moved it on. The new record got the photo, and no problem was listed.

**Cause.** Commit 30c1593 took the waiting patch to the record's new region. Every later edit under that name then counted as its record's, and the tablet's own move dropped the patch's `followed`, which was its only guard.

**Fix.** That change [was taken out](slow-attach-on-moved-record-fights-own-edits.md). It was never released.

**Cost.** The bug that the change had fixed is open again.

**Test.** `TestASlowAttachDoesNotFollowAnotherRecordThatHasTakenItsID`, which fails with the change in.
