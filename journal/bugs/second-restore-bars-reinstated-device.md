# A second restore bars a reinstated device again

**Found** from a lead of a model testing the operator's tools: after random changes of access, some restores barred a reinstated device, or brought back an erase order.

**How it showed.** A restore took a revocation or an erase order from `access.log`. The device was reinstated in the new cluster. The next restore read the first folder again, and repeated the withdrawal.

**Cause.** A restore noted the positions of the states that it merged, but not the log entries that it replayed beyond them. A reinstatement undoes no withdrawal of another epoch, so those came back at every restore. A logged change of provider likewise dropped the provider each time.

**Fix.** A restore notes a hash of each withdrawal that it replays, and a later one skips those. One that the first cluster made afterwards still counts.

**What remains.** Random changes within one epoch and without faults restore exactly (`TestARestoreWithEveryNodesFilesRefusesExactlyWhomTheClusterDid`, which passed before the fix too). A withdrawal that ended in 503, or that 0.3.0 logged, has no position. It is still applied unless some log shows it before the reinstatement, which errs towards refusing.

**Cost.** 27 bytes in `access.log` for each replayed entry.

**Test.** `TestASecondRestoreReplaysNothingThatTheFirstDid`, which fails without the fix.
