# Two offline moves stopped a 0.1.0 tablet's sync for good

**Found by** a model testing moves. Release 0.3.0 has it.

**How it showed.** A record was moved from A to B and on to C before a sync, with A and B in one shard. Every sync ended with `unavailable`, and the record stayed in all three regions.

**Cause.** Both departures were guarded together. Each is marked as leaving, so the first found its copy leaving by the second, which waited with it.

**Fix.** A commit ends before the first upload that takes an id out of a second region. The rest follows in the next call. A tablet that is stuck gets through with its next sync.

**Rejected.** One commit for each upload with a departure: only such pairs need it.

**Cost.** One more commit for such a pair. Not timed.

**Test.** `TestTwoStepMovesThatWereMadeOffline`.
