# After a restore, an edit in a move's target applied although the move had failed

**Found by** a model that played random stories on real stores.

**How it showed.** A tablet saved a move, and its author then lost access to the source's table, so the store deleted the move's values. A restore lost the move, which became a `forbidden` problem. A later edit in its target applied.

**Cause.** The target went with the values, so the failure aborted later calls in the source alone.

**Fix.** The target is read from the edit's row, which has always kept it.

**Cost.** None.

**Test.** `TestEditInItsTargetFailsWithAMoveThatLostItsValues`.
