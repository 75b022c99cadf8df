# A move that never committed was carried out

**Found by** a model testing moves under faults.

**How it showed.** Two records with one id moved at once, while a leader lost its majority. One ended in two regions.

**Cause.** An arrival found a move in its way that had begun in the same batch, and carried it out although the batch had failed.

**Fix.** `Decider.Arrive` gives the move only after a commit. `Decider.Commit`, the only other place that awaits a move, already did.

**Test.** `TestAnArrivalAwaitsNoMoveAfterAFailedCommit`.
