# After a restore, a queued move carried an add twice

**Found by** a model that recorded requests and answers under faults.

**How it showed.** An edit failed when it was offered again. A later add of 5 to 10 hours then showed as 20 in the record's queued move.

**Cause.** The replay that reworks later edits started from a base, or from a copy of the earlier epoch, that held the add already. So it took only one user too.

**Fix.** The replay leaves out the adds and appends that its start holds, except on a field that it has set since (`replay.outstanding`). The fingerprints and hashes that it restates come from the same states.

**Cost.** None.

**Test.** `TestQueuedMoveCarriesAnAddOnceWhenAnEarlierEditFailsAfterARestore`, with one user and with two. It fails without the fix.
