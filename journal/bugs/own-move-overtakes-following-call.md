# A tablet's move overtook its earlier call on a record that had moved

**Found by** a model testing the tablet library.

**How it showed.** A user edited a record, moved it east and edited it again. The office had moved it south, and moved it back while the link was down. The second edit applied before the first.

**Cause.** The first call was queued again for the south. Its followers were marked with that region, but a move's mark is its target, so the move no longer waited.

**Fix.** That of [second-user-overtakes-on-moved-record](second-user-overtakes-on-moved-record.md): every later call to the type and id waits for a call that is following its record.

**Test.** `TestOwnMoveWaitsForACallThatFollowsTheRecord`.
