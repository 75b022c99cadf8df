# After two moves, a slow attach replaced its retake

**Found by** a model testing this release's fixes.

**How it showed.** Two attaches of one field were copying while another user moved the record, and then moved it again. The first photo won, and the retake was left in a conflict.

**Cause.** Commit 30c1593 changed a waiting patch's region. The search for edits that had followed the record went by that region, and missed the retake.

**Fix.** That change [was taken out](slow-attach-on-moved-record-fights-own-edits.md). It was never released.

**Cost.** The bug that the change had fixed is open again.

**Test.** `TestARetakeWinsThoughAnotherUserMovesItsRecordTwice`, which fails with the change in.
