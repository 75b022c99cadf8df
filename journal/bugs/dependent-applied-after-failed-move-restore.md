# After a restore, an edit in a move's source applied although the move failed

**Found by** a model that played random stories on real stores.

**How it showed.** A tablet moved a record south, where the office had taken it already. The office moved it back north, and the tablet edited it there. After a restore the record was in the east: the move failed, and the edit followed the record and applied.

**Cause.** A move that finds its record in its target becomes a patch there. When that failed, it aborted later calls in the target alone, where a move does so at both ends.

**Fix.** It aborts those in the source too. Calls that are already in an upload are aborted only after a restore, since only then have they waited for it.

**Cost.** None.

**Test.** `TestEditInItsSourceFailsWithAnArrivedMoveAfterARestore`.
