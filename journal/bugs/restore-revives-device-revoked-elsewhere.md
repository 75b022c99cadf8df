# A restore lets in a device that was revoked from another folder

**Open.**

**Found by** a model trying the admitted limits of release 0.3.0.

**How it shows.** A second operator revokes a device with a copy of the profile. Every node's disk is lost, and the first operator's restore accepts the device.

**Cause.** No file that the restore is given tells of the revocation, or of the second folder.

**What was done.** `--old-dir` may be repeated, so the second folder's log can be given, and the restore says so. It refuses if any known revocation is in none of the logs.

**What was weighed.** To a restore, this history looks exactly like one with a single operator. So the only fix on that side is to refuse every restore that has no nodes' files, which would make `--accept-outdated-access` a habit.
Refusing a revocation from a second folder would leave a stolen tablet in. Writing to the first folder's log by its path helps only on one machine. A real fix needs a store outside the cluster that every node can write to.

**Tests.** `TestARestoreTakesAnOldNodesFilesAndTheOperatorsLogTogether` shows the second folder being given.
