# Coordinates that lost a conflict still moved the record

**Found by** a model testing this release's fixes to import and export.

**How it showed.** A technician refined a latitude, and a clerk changed it by 89 km in an export. The clerk's lost, but its geohash applied, and the record left the technician's tablet. A plain file with `--lat` and `--lon` did the same. Correcting `lat` and then `lon` in two imports of one export made a conflict of the place with nobody.

**Cause.** The importer made the place from the row's values, and the server merged it as a cell of its own. For exports that came with the fix of `edited-export-leaves-place-stale`.

**Fix.** A row names the fields that its place is the geohash of (`Import.place_fields`). The server merges those first, and gives the record the geohash of the values that it is left with. It does so if the place's own cell would apply, or if a coordinate has applied and the record was at the geohash of its own. The place that the row asks for joins the conflict of a coordinate that loses.

**Cost.** The fields' names in each such row. Nodes of 0.3.0 ignore them. A token that may not read gets only the first half: its place loses if a coordinate does. Records that were moved so cannot be told from ones that were placed by hand.

**Test.** `TestAnImportedPlaceGoesWithTheCoordinatesThatAreKept`, for files and exports. It fails without the fix.
