# A point that was moved to its swapped coordinates was ignored

**Found by** a model testing this release's fixes.

**How it showed.** A clerk swapped a point's coordinates in an exported map, and the import said `1 unchanged`.

**Cause.** The point counted as agreeing with the record if any two fields had its numbers.

**Fix.** The mark names the fields of the longitude and the latitude, and only those count.

**Cost.** About 25 bytes for each such feature. An export of 0.3.0 has neither the names nor the exported point, so a swap in one cannot be told.

**Test.** `TestAPointThatIsMovedInAnExportIsNotIgnored`. It fails without the fix.
