# A 0.1.0 tablet's put or delete destroyed changes that it had not seen

**Found by** a model reading the limits that the manual admitted. Release 0.3.0 has it.

**How it showed.** The office added a note to a record. A tablet on 0.1.0 that had been offline put or deleted the record, and the note was gone with no conflict. Its put also brought back a deleted record. Its create-if-absent made a second copy of a record that had moved away.

**Cause.** Version 1 edits do not say what their writer saw, so they were taken to overwrite on purpose. Its create is the same bytes as the first step of a move back.

**First fix, in 0.4.0.** The leader guessed what the device had seen, from its request's cursors, the log since them, and a memory of its own edits, and kept what an edit replaced unseen as `overwrote`. Refusing with `changed` was rejected then, since sound edits would fail after a trim. Two cases stayed open, whose requests are byte for byte those of sound edits: an edit made while a sync was bringing the rival's change, and a create that doubled a moved record. Comparing bodies alone failed too: the real 0.1.0 holds its edits back behind the delete of any earlier move.

**Fix.** [Version 1 is no longer served](../old-programs.md). Of what it has left sealed in a store, only creates and edits with a condition apply, and the rest become conflicts with their values.

**Tests.** `TestWhatTheFirstReleaseSealedDestroysNothingUnseen`, and `TestAFrozenDeleteOfFormat1DestroysNothingUnseen` on a store that 0.1.0 made.
