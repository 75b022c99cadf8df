# A release only warned if the restore's evidence was gone

**Found by** a model that read [another fix](release-from-other-folder-undoes-revocation.md), of which this is the rest. It was `release-passes-missing-evidence`.

**How it showed.** The old cluster revoked a device after the restore. Its backup and its operator's folder were put away. `tablets release` warned that it could not look again, and the device then read new records.

**Cause.** `Evidence.check` took a source that it could not read for one with nothing new. An operator's folder that was gone did not even give the warning, since it read as a folder without a log.

**Fix.** The release refuses unless it can read every source that the restore has read, or is given `--accept-outdated-access`.

**Cost.** An operator who puts a copy of a log away before the release must bring it back, or pass the flag.

**Tests.** `TestAReleaseThatCannotLookForWithdrawalsSaysSo` and `TestAReleaseRefusesWhileTheBackupIsAway`.
