# A slow clock hid a revocation from a restore

**Found by** a model following leads on backups in release 0.3.0.

**How it showed.** With the operator's clock ten minutes behind, the restore skipped a logged revocation.

**Cause.** The log's times were compared with a node's.

**Fix.** Order comes from positions and from each log's own sequence. See [the design](../access-after-a-restore.md).

**Cost.** None.

**Tests.** `TestARestoreTakesAnOldNodesFilesAndTheOperatorsLogTogether`.
