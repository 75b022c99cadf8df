# A reinstatement in an abandoned restore undoes a later revocation

**Found by** a model testing the fixes of second restores.

**How it showed.** A device was revoked and reinstated in a restore on trial, and then revoked in the first cluster, which had gone on. The real restore let it in.

**Cause.** Positions were ordered by epoch first, so any reinstatement of a later epoch followed every withdrawal of an earlier one. But epochs are branches.

**Fix.** A reinstatement undoes only a withdrawal of its own epoch. One that the epoch's restore took in is part of that epoch's state, and is undone there.

**Cost.** A device that was reinstated in an epoch which never knew of its revocation is revoked again, and must be reinstated once more.

**Test.** `TestAReinstatementUndoesOnlyItsOwnEpochsRevocation`, which fails without the fix. `TestALaterEpochOutdatesNoWithdrawalThatItsRestoreMissed` expected such a device to be let in, which no restore can tell from this bug without clocks. It now expects it to stay revoked.
