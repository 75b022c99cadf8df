# After a restore, an old node that returned went on acknowledging writes

**Found by** an independent tester (a model), as `old-nodes-save-edits-after-restore`.

**How it showed.** The cluster was restored to another address, and the old node started again. It met a tablet of the new epoch, and found that epoch in the backup, but answered 200 to a write.

**Cause.** Only `recover` gave the proof that stops old nodes, since a restore may be a rehearsal.

**Fix.** A restored cluster gives a proof too, to tablets and in its chain, once the tablets are released and the backups are no longer paused. The old cluster stops if most of its storage nodes were down at the time of the restore. `serve --ignore-epoch` undoes that. [The options](../takeover.md).

**Cost.** Each node touches one file each second. A restored cluster's proof takes 44 bits of the roster's sum, so it repeats its addresses in one reply of eight, as after `recover`. The tester's script no longer sets itself up, since its tablets are held; it passes with `--hold-tablets=false`.

**Tests.** `TestAnOldNodeStopsWhenATabletComesFromItsRestore`, `TestAnOldNodeLearnsOfItsRestoreFromTheBackup`, `TestARehearsalOfTheWholeRunbookStopsNoClusterThatWasRunning`.

**Since then.** [An old cluster that runs on](old-cluster-runs-through-restore.md) is dealt with. [An old node still answers until it has heard](unaware-old-node-saves-writes.md).
