# A JSON file that wrapped its rows in an object became one record

**Found by** a model importing files as web services give them.

**How it showed.** `{"id":"report-88","results":[...]}` made the one record `report-88`, with status 0. Without an `id` in the wrapper, the message said that the row had none.

**Cause.** The importer looked inside an object only for GeoJSON.

**Fix.** A file that is one object with a list of objects, of lists or of nothing is refused, and the message names the lists. `--list PATH` reads one, and `--list .` says that the object is a row. A row without an id gets the same advice, which covers files of several pages.
Esri's `attributes` and points are read as a feature's, and its `spatialReference` is checked as GeoJSON's `crs` is. Its lines and polygons reject their rows, since the same service gives GeoJSON.

Unwrapping without being told was rejected: an order with its line items looks the same, and would lose its own fields. So was a list of known wrappers, which would leave the next one to be misread.

**Cost.** A lone row that holds such a list needs `--list .`, unless its file is named `.jsonl` or `.ndjson`, or it is a feature, an export's row or a reject.

**Tests.** `TestAWrappedListIsNeverTakenForOneRow`, `TestARowMayHoldAList`, `TestEsriPointsArePlacedOnlyInDegrees`.
