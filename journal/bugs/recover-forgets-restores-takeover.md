# After `recover` of a restored cluster, nodes from before the restore never stopped

**Found by** an independent tester (a model).

**How it showed.** A restored cluster lost its quorum and was recovered. A node of the first cluster returned, met a tablet, and went on to acknowledge the office's writes.

**Cause.** Tablets carry one proof. The survivors' is only for epochs from the restore on, and what the cluster knew of that restore was dropped.

**Fix.** Survivors inherit it. Once they have let the tablets in, they give the proof of `--replace`, which holds against every earlier epoch. If the restore was still held, their release looks for its old nodes as that one's would have. Lost nodes of 0.5.0, which know only the survivors' proof, still get that: their cluster has no such record.

**Cost.** A lost node that this proof stops speaks of a restored cluster, and not of survivors.

**Test.** `TestAnOldNodeStopsThoughItsRestoreHasBeenRecoveredSince`, which fails without the fix.
