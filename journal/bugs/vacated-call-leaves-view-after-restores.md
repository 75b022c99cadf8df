# After several restores, a call that had left its upload went out of view

**Found by** the model that fixed [restored-shared-tablet-shows-old-values](restored-shared-tablet-shows-old-values.md), in seed 39 of that fix's model test.

**How it showed.** After one restore Ana's call left its upload to wait for Ben's. The backup that was restored next held it in that upload, and the tablet stopped showing it until the download, or for as long as an add froze the record.
If a third restore lacked it again, it was neither shown nor counted until Ana synced.

**Cause.** A call that turned out to have applied in the upload that it had vacated was marked as held by the copy at once. And a probe that found an upload lost took the receipts only of the edits that were still in it.

**Fix.** Such a call is saved like any other, and leaves the overlay when the copy holds it (`settleElsewhere`). It is lost with the upload that it applied in (`lostWith`).
An add in doubt that is answered in a later epoch than its copy's now stays in doubt until the download, since that copy may hold its first saving.

**Cost.** None outside a restore.

**Test.** `TestCallsThatHaveVacatedAnUploadStayInViewWhicheverBackupIsRestored`, which fails without the fix for a patch, an append and a move.
