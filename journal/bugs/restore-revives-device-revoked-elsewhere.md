# A restore lets in a device that was revoked from another folder

**Open.**

**Found by** a model trying the admitted limits of release 0.3.0.

**How it shows.** A second operator revokes a device with a copy of the profile. Every node's disk is lost, and the first operator's restore accepts the device.

**Cause.** No file that the restore is given tells of the revocation, or of the second folder.

**What was done.** `--old-dir` may be repeated, so the second folder's log can be given, and the restore says so. It refuses if any known revocation is in none of the logs.

**What was weighed.** To a restore, this history looks exactly like one with a single operator. So the only fix on that side is to refuse every restore that has no nodes' files, which would make `--accept-outdated-access` a habit.
Refusing a revocation from a second folder would leave a stolen tablet in. Writing to the first folder's log by its path helps only on one machine. A real fix needs a store outside the cluster that every node can write to.

**A second reading,** by another model, agrees for a folder that is first used after the backup. Take two histories that differ only in that revocation: the backup and the first folder are the same bytes in both, and every node is lost, so a restore must refuse both or neither.
The argument does not cover a folder that was in use before. The commands that issue tokens or change access now name their folder (host and path) to the cluster, which notes it, and write that name in `access.log`, so the folder may move. Without enough nodes' files, a restore refuses until it has each folder that the backup lists.
That leaves a folder which was first used after the backup, or only by 0.3.0, and calls to the routes that no command makes.

**Cost.** One write to the meta shard for each new folder. A folder that is gone, or read-only, [stays listed](restore-forgets-operators-folders.md), so a restore then needs the nodes' files or `--accept-outdated-access`.

**Tests.** `TestARestoreTakesAnOldNodesFilesAndTheOperatorsLogTogether` shows the second folder being given. `TestARestoreAsksForEachFolderThatHasManagedAccess` fails without the list.
