# A rejected row left its record moved

**Found by** a model testing import and export in release 0.3.0.

**How it showed.** With `--ids unique`, a row with a new region and a value that a rule refuses was rejected, but its record had moved.

**Cause.** The move committed first, and the row was judged afterwards.

**Fix.** The move carries its row. The target merges that with the arriving record, checks its size and the rules, and refuses the move if it would refuse the row. Such a move is no longer listed among the refused edits.
Moving the record back was not chosen: tablets would see both moves, and a rule may forbid the second.

**Cost.** A new field, `Edit.row`, which is stored with the move until that ends. Leaders of 0.3.0 ignore it. The row is still sent after the move, so an edit or a rule that comes between the two can get it rejected.

**Test.** `TestARejectedRowMovesNothing`.
