# An earlier release ran on upgraded data

**Found by** a model testing the operator's tools in release 0.3.0.

**How it showed.** Three nodes of 0.2.0 served a cluster of format 3, and an import revived a deleted record.

**Cause.** Only handshakes enforced the cluster's format. The data folder's label and the backup's manifest had not risen with it.

**Fix.** The label has format 4, and is written at a node's first start. A node also stops at a view of a later format than its own, which has no test. A backup of a cluster of format 4 has manifest format 2. One that is taken before the upgrade is complete keeps format 1, so that it can still take the cluster back.

**Cost.** A node cannot go back to an earlier release with its data.

**Tests.** `TestEarlierReleasesRefuseADataFolderOfThisOne`, `TestEarlierReleasesNeitherTakeNorOpenABackupOfAnUpgradedCluster`.
