# A disk's snapshot of the operator's folder passed for the original

**Found by** the model that fixed [restore-revives-unlogged-revocation](restore-revives-unlogged-revocation.md), as what that left.

**How it showed.** A device was revoked, and `access.log` was put back to an earlier state in place. A restore from a backup by hand, with no node's files, let the device in.

**Cause.** Copies were told by their inodes, and a snapshot keeps those.

**Fix.** Each entry also leaves a sum in the folder of the nodes' marks, which is in memory. If the logs are the only evidence, `restore` refuses one that lacks a marked entry. If the memory does not reach back to the backup it cannot know, and asks for `--accept-copies`.

**Rejected.** The device number, the file system's id and the time of birth, which a snapshot may all keep. A note beside the backup, which is usually out of reach.

**Cost.** Such a restore needs that flag or `--audit` after a reboot, under another user, and on a system without `/dev/shm` or `$GROUPLOG_MARK_DIR`.

**Limits.** These fall under [the README's](../../README.md#limits), that a restore knows only what the folders that it is given have logged. A backup in 0.5.0's format is judged as before. Another user's folder has its mark in that user's memory, and [a machine that is restored with its memory](../../docs/replication.md#empty-and-old-disks) takes the mark back too.

**Test.** `TestARestoreDoesNotTakeASnapshotOfAFolderForTheLatest`. It fails without either refusal.
