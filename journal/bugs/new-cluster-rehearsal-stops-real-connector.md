# `restore --as-new-cluster` dropped `--rehearsal`

**Found by** an independent tester (a model), as what [another fix](rehearsal-resync-stops-real-connector.md) had left.

**How it showed.** After a restore with both flags, `postgres resync` took the real database, and the real connector exited.

**Cause.** The mark of a rehearsal is set in the step that takes over from the old cluster, which an unrelated one skipped.

**Fix.** A rehearsal always takes that step. `--as-new-cluster` alone is still no rehearsal, since it is also how a real cluster goes on without its backup's key.

**Cost.** None.

**Test.** `TestAnUnrelatedClusterCanBeARehearsalOrHoldTablets`, which fails without the fix.
