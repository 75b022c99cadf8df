# Coordinates that were edited in an export left the record at its old place

**Found by** a model following a tester's lead.

**How it showed.** A latitude was corrected by 90 km in an export. The field changed, and the record kept the geohash by which tablets ask for it.

**Cause.** `_place` was a cell like any other, and an export takes no `--lat` or `--lon`.

**Fix.** The export notes in `_exported` which fields the place is the geohash of: the geometry, or the only two numbers that lie in its cell. If the row's place is as exported, the importer makes it anew from those, and it is merged as an edited cell. Coordinates that are no longer degrees reject the row. `losing-coordinates-still-move-record` changed how the server merges it.

**Cost.** 16 characters in such a row, and the export parses the short values of records whose place could be a geohash. The place stays if it has under four characters, if several fields could be one coordinate, or if the export is of 0.3.0. Stale places cannot be told from ones that were set by hand, so none is mended.

**Test.** `TestThePlaceOfAnExportedRowFollowsItsCoordinates`. It fails without the fix.
