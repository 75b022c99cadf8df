# With every disk lost, a restore undid a revocation that an old copy of the folder lacked

**Found by** an independent tester (a model), as `restore-revives-unlogged-revocation`.

**How it showed.** The operator's folder was copied, a device was revoked, and the restore had only the copy and a backup by hand. It let the device in.

**Cause.** A copy of an access log passed for the log. [Two earlier readings](restore-revives-device-revoked-elsewhere.md) held that nothing tells them apart, but the log already notes its own inodes.

**Fix.** If the logs are the only evidence, and one is a copy whose original was not given, `restore` refuses and says when the copy ends. `--accept-copies` vouches for them, and waives no other check.

**Cost.** Folders that are fetched from other machines need that flag, or `--audit`. [A snapshot keeps its inodes](snapshot-of-folder-revives-revoked-device.md).

**Tests.** `TestARestoreDoesNotTakeACopyOfAFolderForTheLatest`.
