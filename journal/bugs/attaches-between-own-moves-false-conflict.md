# Two slow attaches, each followed by the tablet's own move, conflicted with each other

**Found by** a model testing this release's fixes.

**How it showed.** An attach began in the north, and a retake after a move to the south. The record was moved east before either ended. The retake won with `overwrote`, though there was one writer.

**Cause.** The first patch handed its value on only to later ones in the first or the last region of its way.

**Fix and cost.** Those of [overlapping attaches](overlapping-attaches-false-conflict.md): a patch finds the edit whose value it replaces as it is queued.

**Test.** `TestSlowAttachesThatAreEachFollowedByAMoveHaveNoConflict`.
