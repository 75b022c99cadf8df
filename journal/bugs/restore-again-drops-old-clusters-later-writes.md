# "Restore again" restored the outdated cluster

**Found by** an independent tester (a model).

**How it showed.** The old cluster took a write after a restore, and was stopped. The restored one started its backups, and its release said to restore again. That picked the held cluster's newest point, which lacked the write, and printed a later time.

**Cause.** The two chains did not overlap, so the later epoch passed for the real one. Its own note that the old cluster had outlived it was dropped.

**Fix.** `restore` refuses a point of a cluster that was outlived and never released, until `--from-epoch` names one of the epochs that it lists.

**Cost.** That flag is also needed if the old machines were only out of reach. An old cluster that ran on unseen is still [another bug](unaware-old-node-saves-writes.md).

**Test.** `TestARestoreOfAnOutlivedRestoreNeedsItsEpochNamed`, which fails without the fix.
