# An old command backed up no attachment

**Found by** a model testing the operator's tools in release 0.3.0.

**How it showed.** 0.1.0's `backup` of an upgraded cluster succeeded, verified and restored, with no photo.

**Cause.** The nodes did not ask what the command knew, and a manifest without files meant that there were none.

**Fix.** The command states its format, and nodes refuse a lower one once the cluster's is 4. They cannot tell 0.1.0's command from 0.3.0's, so both work until then. `verify` fails for each file in use that a backup lacks, and `restore` lists them and exits 1.

**Cost.** The backup machine must be upgraded with the last node.

**Tests.** `TestEarlierReleasesNeitherTakeNorOpenABackupOfAnUpgradedCluster`, `TestNoBackupPassesWithoutAnAttachment`.
