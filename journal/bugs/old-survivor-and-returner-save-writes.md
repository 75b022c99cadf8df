# An old cluster without a quorum at the restore saves writes once a node returns

**Found by** an independent tester (a model), in the fix of [old-nodes-save-edits-after-restore](old-nodes-save-edits-after-restore.md).

**How it showed.** Two nodes of three were dead at the restore, and the operator had not stopped the third. One came back, and the two acknowledged a write.

**Cause.** `yieldToRestores` needs most of all storage nodes to answer that they were down, and a dead one cannot.

**Fix.** A node notes when it was in service, not when it ran: in touch with a quorum, not paused, and with backups that were not late. Most of the meta shard's nodes are now enough to stop the cluster, since they are enough to serve some shards.

**Failed try.** The first version counted 3 s without a read of the meta shard as out of service. An election on a busy machine can take longer, so a node now goes by its links, and allows 30 s. It also asks again if a node was silent, which is the likely cause of one failure of the first test under load.

**Cost.** The file is written anew after each gap, and holds 1,000 periods.

**Tests.** `TestAnOldNodeThatWasLeftRunningStopsWithOneThatReturns`, `TestANodeIsOutOfServiceWhileItIsPausedOrCutOffFromItsBackups`. The first fails if a node counts as in service without a quorum, and the second if pauses or late backups are ignored. Neither needed the rule of the meta shard's nodes, so `TestTwoOldNodesOfFourStopIfTheyCanServe` was added, which fails without it.
