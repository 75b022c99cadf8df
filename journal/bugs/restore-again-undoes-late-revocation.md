# "Restore again" undid the revocation for which a release had refused

**Found by** an independent tester (a model), as what [another fix](release-undoes-revocation-in-backup.md) had left.

**How it showed.** A release refused because the old cluster had revoked a device. A second restore, or a `recover`, began from the held cluster, and its release let the device in without a word.

**Cause.** Access is read from the point's epoch on. That takes the earlier ones for settled, which they are only after a release.

**Fix.** If the backup's cluster was still held, `restore.json` takes over that restore's evidence from its folder, and the release checks both. Without that folder it refuses until given `--accept-outdated-access`. A restore without a hold checks at once. The refusal now names the `--from-epoch` that applies the withdrawals.

**Cost.** `restore.json` has two more members. The release also refuses if the second restore has applied the withdrawal from other evidence.

**Test.** `TestARestoreOfAHeldClusterInheritsItsLookForWithdrawals`, which fails without the fix.
