# A revocation between a restore and its release was undone in silence

**Found by** an independent tester (a model), as what [another fix](replace-undoes-later-revocation.md) had left.

**How it showed.** The old cluster was down during `restore`, came back, revoked a device and was stopped. The release succeeded, and the device read new records, although the backup and the operator's log told of the revocation.

**Cause.** Access was read once, by `restore`.

**Fix.** `restore` and `recover` note in `restore.json` where they have read withdrawals, and a sum of each. The release reads the place, the folders and the nodes' access files again, and refuses with a list of the new ones. `--replace` does not pass that, and `--accept-outdated-access` does.

**Rejected.** Failing a withdrawal from a folder whose log tells of a restore: after a rehearsal without its flag, every real one would fail. Applying them at the release: a rotation cannot be, and a refusal covers all kinds alike.

**Cost.** The release reads the backup's latest access. `restore.json` has a new member, with the place's keys as after `recover`.

The release [refuses without the restored folder's profile](release-from-other-folder-undoes-revocation.md), and warns of evidence that is gone or that it cannot read. That is [the README's limit](../../README.md#limits): a restore knows only what it is given.

**Test.** `TestAReleaseLooksAgainForWithdrawals`, for each kind of evidence. It fails without the fix.
