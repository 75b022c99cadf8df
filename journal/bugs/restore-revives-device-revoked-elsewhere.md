# A restore lets in a device that was revoked from another folder

**Found by** a model trying the admitted limits of release 0.3.0.

**How it showed.** A second operator revoked a device with a copy of the profile. Every node's disk was lost, and the first operator's restore accepted the device.

**Cause.** No file that the restore was given told of the revocation, or of the second folder. Release 0.4.0 had a backup list the folders in use, which left out one that was first used later.

**The wrong turn.** Two readings had found it unfixable: the backup and the first folder are the same bytes with and without the revocation, so a restore must refuse both histories or neither.
That is true of the restore, but the *revocation* can make them differ before it reports success.

| Option | Why not |
|---|---|
| Refuse every restore that has no nodes' files | It would make `--accept-outdated-access` a habit |
| Take withdrawals only from one registered folder | A stolen tablet would stay in meanwhile |
| Copy each withdrawal to the backups' folders | From another machine, every one would need a second command |
| Write each one to a store outside the cluster | Most clusters have none |

**Fix.** The cluster knows the folders that backups are taken from, and which other folders each one's log lists. A withdrawal from an unlisted folder is in force at once. Its command then adds the folder to those logs if it can reach them, and otherwise fails with the command to run; `status` repeats that.
This happens once for each pair of folders. A restore asks for each folder that a log lists in its backup's epoch or later. A restored cluster's folder counts as one that backups are taken from, since the old logs refer to it.

A folder's name was its host and path, which changes with each run of a container, so every withdrawal there would have failed. An id in the log would have been copied with the folder, which is the bug again. The name is now tied to the inodes of the log and its folder.

**Cost.** Three small calls in each backup. A folder that is gone [stays listed](restore-forgets-operators-folders.md), so a restore then needs the nodes' files or `--accept-outdated-access`.

**Two remainders were fixed** by a second model, which was asked to refute them. A rotation of the CA or the operator credential now announces its folder like a withdrawal, and is refused while a restore would not ask for it.
A backup folder that 100 later ones push off the list leaves an entry in its place, which holds up withdrawals until it is forgotten.

**The limit, confirmed by that model,** is [in the README](../../README.md#limits): a restore knows only what the folders that it is given have logged. In each case no file that the restore is given differs from one without the withdrawal:
- a withdrawal whose command failed, or that a program made by itself, if every node is lost while `status` still warns;
- a restore that is given an old copy of a folder;
- backups from a folder that has taken none with this release, which is an upgrade step.

**Tests.** `TestARestoreAsksForAFolderThatWasFirstUsedAfterTheBackup`, `TestAWithdrawalIsNotConfirmedWhileARestoreWouldMissIt`, `TestARestoreAsksForAFolderInWhichKeysWereRotated` and `TestABackupFolderThatIsCrowdedOutStillHoldsUpAWithdrawal`. Each fails without its fix.
