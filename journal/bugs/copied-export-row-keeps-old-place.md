# A copied row with new coordinates was filed at the original's place

**Found by** a model testing this release's fixes to import and export.

**How it showed.** A clerk added a pole by copying a row of an export, and changing its id and coordinates. It got the first pole's geohash. So did a row that `--type` sent elsewhere.

**Cause.** The note of the place's sources was read only if the checksum of `_exported` fitted the type and id.

**Fix.** The sources count whenever the row's place is the exported one, which its own 64-bit fingerprint shows. The baseline still needs the checksum.

**Cost.** None. Such records cannot be told from ones that were placed by hand.

**Test.** `TestACopyOfAnExportedRowIsPlacedByItsOwnCoordinates`. It fails without the fix.
