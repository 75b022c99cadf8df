# A review spent a delete ahead of the move in the same Apply

**Found by** an independent tester (a model).

**How it showed.** One `Apply` moved an order and deleted it. After an erase the office took the target's list first. The delete changed nothing, and the order lived.

**Cause.** The two calls have one time, and [in a tie](erase-review-spends-delete-before-move.md) no move or delete waited.

**Fix.** In a tie it waits unless its record is in its region. That costs a lookup.

**Rejected.** Having every delete wait: one that makes room for the move would then block it.

**Test.** `TestAListedDeleteWaitsForTheMoveOfTheSameApply`.
