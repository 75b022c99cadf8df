# A rejected row left its record moved

**Found by** a model testing import and export in release 0.3.0.

**How it showed.** With `--ids unique`, a row with a new region and a value that a rule refuses was rejected, but its record had moved.

**Cause.** The move committed first, and the row was judged afterwards.

**Fix.** The move carries its row. The target merges that with the arriving record, checks its size and the rules, and refuses the move if it would refuse the row. Such a move is no longer listed among the refused edits.
Moving the record back was not chosen: tablets would see both moves, and a rule may forbid the second.

**Cost.** A new field, `Edit.row`, which is stored with the move until that ends. Leaders of 0.3.0 ignore it. The row is still sent after the move, so an edit or a rule that comes between the two can get it rejected.

**Test.** `TestARejectedRowMovesNothing`.

## An edit between the move and its row

**How it showed.** The office closed an order just after the import had moved it. A rule then rejected the row, and the record stayed moved.

**Fix.** With `Edit.applies_row`, the target applies the row in the commit that takes the record in. The verdict and the move's receipt bring the row's counts and its conflicts' codes, and the importer does not send it again.

**Cost.** A few bytes in each such verdict. During an upgrade, and for an importer of 0.5.0, the row still follows its move.

**Test.** `TestARowAndItsMoveAreOneChange`.
The script that showed it no longer sets itself up, since the rule now refuses the office's edit. With that refusal allowed, it passes, and fails without the fix.
