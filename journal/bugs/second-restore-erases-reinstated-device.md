# A second restore erased a reinstated tablet, if the backup had the order

**Found by** a model testing restores.

**How it showed.** A tablet was ordered erased before a backup, and reinstated after its restore. A second restore of that backup, given the first one's folder, ordered it erased again and said nothing.

**Cause.** The new cluster starts with the refusals of the latest backup or `access.json`, and only a reinstatement of that state's own epoch removed one.

**Fix.** If an earlier restore has merged that state, its first state takes the place of those refusals, and so its epoch's reinstatements undo them. A reinstatement that seems to be the last word on a device, and still cannot be applied, is listed.

**Cost.** A reinstatement in a trial now counts for a withdrawal from before the backup, as it did for a later one. A withdrawal that the trial had not seen still stands.

**Tests.** `TestASecondRestoreKeepsAReinstatementOfWhomItsBackupRefuses` and `TestARestoreListsAReinstatementThatItCannotApply`, which fail without the fix.
