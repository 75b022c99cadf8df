# An add that a clone had sent showed twice after a sync

**Found by** a model testing the tablet library. The tablet showed 20 where the server had 15.

**Cause.** An add made during a sync that uploaded nothing was not taken to be in doubt.

**Fix.** Any unanswered add of the user's is in doubt once a download changes its record, and the run then sends it. See [shared-tablet-hides-record-with-waiting-add](shared-tablet-hides-record-with-waiting-add.md).

**Cost.** As for [sync-leaves-added-record-stale](sync-leaves-added-record-stale.md).

**Test.** `TestSyncResolvesAnAddMadeWhileItWaited`.
