# A call that was made after its premise had followed the record outlived it

**Found by** a model that played random stories on real stores, in 1 of 1,200 without a restore.

**How it showed.** A conditional call had followed its record, and had no answer yet. Another user's call kept the record in view in the old region, and a third was made on top of that. The first failed and the second was aborted, but the third applied.

**Cause.** Only the calls that are queued when a premise follows its record are marked as going with it.

**Fix.** A dependent that fails in the region which its record has left takes the later calls there with it.

**Cost.** None.

**Test.** `TestCallMadeAfterItsPremiseHasFollowedTheRecordFailsWithIt`.
