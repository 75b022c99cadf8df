# An edit that one restored cluster refused stays rejected when the next backup holds it

**Found by** a model that shrank the story of [parked-without-a-copy](parked-without-a-copy.md).

**How it showed.** A tablet saved an add between two backups. The older one was restored, and refused the add when it was offered again, since the token had lost the region. Then the newer one was restored. The record has the add, and the tablet lists it as `rejected`, so applying it again doubles it.

**Cause.** A problem is corrected by the receipt that its upload gets from the next restored cluster. An upload that is refused whole was not retained, so nothing asked. Its links in `vacated` went with it, so a retry, or a call that had left the upload to follow its record, also applied twice: 10 + 5 made 20.

**Fix.** An upload of an earlier epoch that is refused whole is marked `Refused` and retained, with all of its calls vacated. After each later restore it is only probed for, by whoever is signed in. If the backup holds it, its problems are parked and its retries skipped, as for any call that failed after a restore.

**Rejected.** Offering it again like other uploads. A backup of the history that refused it has later numbers of its writer and not this one, and its answer would pass for the work of another copy of the store.

**Cost.** After such a refusal, the tablet releases no later receipts until `Config.Retain` has passed, and after the next restore it probes its uploads before it offers them. An upload's description in the store has one more flag. Refusals that earlier releases have forgotten cannot be mended.

**Tests.** `TestRefusedEditIsParkedIfTheNextBackupHoldsIt`, `TestRefusedEditStaysRejectedInEveryBackupThatLacksIt`, `TestRetryOfARefusedAddCountsOnceInEveryBackup`, `TestRefusalOfAVacatedUploadDoublesNothingInTheNextBackup`.
