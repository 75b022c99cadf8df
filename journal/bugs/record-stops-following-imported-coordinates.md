# After one lost coordinate, a record no longer followed the file's coordinates

**Found by** a model testing this release's fixes to imports.

**How it showed.** One night a file's latitude lost to a technician's. Later ones applied, but the record stayed at its first place, 200 km away, and each made a conflict of the place with nobody.

**Cause.** Since `losing-coordinates-still-move-record` a row's place may be declined, or replaced by the geohash of the merged coordinates. The imprint still had the row's place as written, so the place that an import had really left passed for another writer's.

**Fix.** The imprint also holds the place that an import left the record at, while that is not the last row's and no import has found the record elsewhere. A record at such a place follows coordinates that apply, even if the row's own geohash has not changed.

Storing that place as the column's value was considered. The same row would then count as changed each night, move the record, and make a conflict after a delete.

**Cost.** A flag and eight bytes in such imprints. The short imprints of a rolling upgrade have no room for them, so a place that is declined before the last node is upgraded makes conflicts until one is resolved with `--keep lost`.

**Tests.** `TestARecordThatOnlyFilesHavePlacedKeepsFollowingTheirCoordinates`, and the seeded model `TestNoMixOfImportsPartsARecordFromItsCoordinates`. Both fail without the fix. The older model of imports has no places.
