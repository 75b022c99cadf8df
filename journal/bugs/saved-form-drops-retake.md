# A form that was read and put back during a retake dropped the retake

**Found by** a model testing this release's fixes.

**How it showed.** While a retake was copying, the app read the record, changed its status and put it. `Attach` and `Sync` succeeded, the server kept the old photo, and no problem named the retake.

**Cause.** A late patch gave way to any put that named its field. Reads do not show the patch yet, so the put held the old reference.

**Fix.** A put overtakes only if it changes the value (`overtakenBy` in `sqlstore/late.go`). Most puts are queued as the difference from what they found, which tells. One that is sent whole is compared with what the patch's writer saw, and with the values that such puts have found in the field, which are noted as they are queued.
If the edit that gave the old value is withdrawn, the put sets that value itself, so the patch keeps its claim and meets no conflict.

**Cost.** None to speak of.

**Failed attempt.** The first fix compared such a put with the copy when the patch was judged. If a download had changed the record by then, the put counted as setting the field, and the retake was dropped.

**Tests.** `TestAFormThatCarriesTheOldPhotoKeepsTheRetake`, `TestAnOverwritingFormKeepsTheRetakeThoughItsRecordChangesBeforeItIsSent`.
