# A stale node's folder let a revoked device back in

**Found by** a model testing the operator's tools in release 0.3.0.

**How it showed.** With `--audit` for a node that was down at the revocation, `restore` refused nothing and the device read again.

**Cause.** `--audit` replaced the operator's log, and any access file counted as complete.

**Fix.** All the evidence is taken together, and the nodes' files are complete only from a majority. See [the design](../access-after-a-restore.md).

**Cost.** A restore from one folder of three, with no access log, needs `--accept-outdated-access`.

**Tests.** `TestARestoreTakesAnOldNodesFilesAndTheOperatorsLogTogether`, `TestOneNodeOfThreeCannotVouchForAccess`.
