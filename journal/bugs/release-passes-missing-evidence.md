# A release only warns if the restore's evidence is gone

**Found by** a model that read [another fix](release-from-other-folder-undoes-revocation.md), of which this is the rest. It is open.

**How it shows.** The old cluster revokes a device after the restore. Its backup and its operator's folder are put away. `tablets release` warns that it cannot look again, and the device then reads new records.

**Cause.** `Evidence.check` takes a source that it cannot read for one that has nothing new, since copies of logs are often put away after a restore.

**No fix was tried.** Left to try: demand `--accept-outdated-access` if the backup's place cannot be read.

**Test.** The open bug's script, which fails as expected.
