# A row changed a technician's record that had been moved to its region and id

**Found by** a model testing the fixes of imports.

**How it showed.** With `--ids per-region`, the second row for the west's own pole 7 scrapped a pole 7 that a technician had made in the east and moved there.

**Cause.** Only an imprint says that a record has been moved in, and a record that no import had named arrived without one.

**Fix.** Every arrival gets an imprint, once the upgrade is complete. If no row has named the record, it says only that the record came from elsewhere.

**Cost.** A row of about 21 bytes and its key for each moved record. A first row that differs from such a record is rejected without `--ids unique`, where it made a conflict. Moves from before the upgrade are not marked.

**Test.** `TestARowReplacesNoTechniciansRecordThatWasMovedToItsID`.
