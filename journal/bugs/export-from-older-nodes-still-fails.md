# An export from nodes of 0.3.0 still failed if several records kept moving

**Found by** a model testing this release's fixes to import and export.

**How it showed.** With twelve records moving 20 times a second in all, 7 of 20 exports failed.

**Cause.** If one record outran its trail, all were read again, so all had to be found in the same one of eight readings.

**Fix.** Records that have been found are kept. Further readings, now up to 16, are only for the others.

**Cost.** None.

**Test.** `TestMovingRecordsNeedNotAllBeFoundInOneReading`. It fails without the fix.
