# An Apply with a move takes its regions in alphabetical order

**Found by** a test for [the order of reviews](review-spends-delete-of-same-apply.md).

**How it shows.** One `Apply` deletes order 17 in the south, and then moves the north's there. If the south has none, the moved order is deleted, with no problem. If it has one, the move is `id_taken` and the delete `aborted`. Two calls of `Apply` work.

**Cause.** `byRegion` in `sqlstore/edit.go` drops its ranks if there is a move, and sorts by name. Release 0.5.0 has the same code.

**Open.** It was found too late for a fix to be tested. Left to try: with a move, rank the regions by their first edits.
