# A form that was read and put back during a retake dropped the retake

**Found by** a model testing this release's fixes.

**How it showed.** While a retake was copying, the app read the record, changed its status and put it. `Attach` and `Sync` succeeded, the server kept the old photo, and no problem named the retake.

**Cause.** A late patch gave way to any put that named its field. Reads do not show the patch yet, so the put held the old reference.

**Fix.** A put overtakes only if it changes the value (`overtakes` in `sqlstore/late.go`). Most puts are queued as the difference from what they found, which tells. One that is sent whole is compared with what the patch's writer saw, and with the record before it if its hash proves that it saw that.
If the edit that gave the old value is withdrawn, the put sets that value itself, so the patch keeps its claim and meets no conflict.

**Cost.** None to speak of.

**What is left.** An overwriting put that carries a third value, which the copy has replaced again by the time the patch is judged, counts as setting the field.

**Test.** `TestAFormThatCarriesTheOldPhotoKeepsTheRetake`.
