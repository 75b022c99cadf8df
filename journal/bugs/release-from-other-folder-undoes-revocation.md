# A release with a copy of the profile did not look for revocations

**Found by** an independent tester (a model), as what [another fix](release-undoes-revocation-in-backup.md) had left.

**How it showed.** The old cluster revoked a device after the restore. `tablets release` with a copy of the new profile succeeded without a word, and the device read later records.

**Cause.** Where to look is in `restore.json` beside the profile. Without one of this epoch, the check passed.

**Fix.** The release then refuses, unless given `--accept-outdated-access`. Evidence that is gone gets the same warning as what cannot be read, since a share that is not mounted looks the same. A restore with `--as-new-cluster` notes that there is nothing to read.

**Cost.** A release from another machine, after `grouplog login`, or of a hold that 0.5.0 began, needs the flag. A rehearsal's does not.

**Test.** `TestAReleaseThatCannotLookForWithdrawalsSaysSo`, which fails without the fix.
