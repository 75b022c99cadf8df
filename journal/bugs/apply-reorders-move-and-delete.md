# An Apply with a move takes its regions in alphabetical order

**Found by** a test for [the order of reviews](review-spends-delete-of-same-apply.md).

**How it showed.** One `Apply` deletes order 17 in the south, and then moves the north's there. If the south has none, the moved order is deleted, with no problem. If it has one, the move is `id_taken` and the delete `aborted`. Two calls of `Apply` work.

**Cause.** `byRegion` in `sqlstore/edit.go` dropped its ranks if there was a move, and sorted by name. Release 0.5.0 has the same code.

**Fix.** The edits of a moved id rank their regions. That costs nothing. An `Apply` that edits the id in one region both before and after the move is refused, since a region has one call.

**Test.** `TestADeleteThatMakesRoomComesBeforeTheMoveOfItsApply`, `TestAnApplyKeepsTheOrderOfAMoveAndTheEditsInItsTarget`. Each failed without its part.
