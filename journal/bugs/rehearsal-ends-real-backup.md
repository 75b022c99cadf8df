# A rehearsal marked the real backup as ended

**Found by** an independent tester (a model), in [the operator's word](../takeover.md#the-operators-word) on a restore.

**How it showed.** After `restore --rehearsal` and `backup start` in an empty place, the real restore refused for doubt about revocations.

**Cause.** A restored cluster that leaves its place writes an empty, ended chain there, since its later revocations will be elsewhere. It also noted itself in the old folder's access log.

**Fix.** A rehearsal does neither, which is safe now that it can never become real.

**Test.** `TestARehearsalStopsNoClusterThatWasDown`. It fails if either the mark or the note in the log comes back.
