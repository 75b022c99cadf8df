# An unedited round trip still changed some values

**Found by** a model that took 91 kinds of value, and the three public files, through LibreOffice and GDAL in every format.

| How it showed | Cause | Fix |
|---|---|---|
| A GeoJSON export that GDAL saved as CSV gave 7,956 records two new fields, with status 0 | The feature's id and `_derived_geometry` were known only in features | The mark is left out of any row. A new `id` that equals `_id` rejects a table's row |
| The same trip erased nulls and empty texts | They become empty cells, which were never suspected | Emptying such a cell rejects its row |
| `9007199254740993` became `9.00719925474099E+015` | The exponent's digits counted among the significant ones, so it did not look rounded | They do not count |
| `1e400` became the largest float, or `"Infinity"` | A number out of range was compared with nothing | Two infinities are one value |
| `yes` became `1`, and `N` became `0` | GDAL takes more words for truth values than a spreadsheet does | Those are known |
| A text lost its zero byte | Only a cut at that byte was known | Texts are compared without it |

**Cost.** A person who makes one of these changes needs `--edited`. The servers judge all but the first, so a leader of 0.5.0 still lets them through.

**Left as it is.** Many such trips end in rejections, and a shapefile, which cuts `_exported` short, in conflicts. Neither changes a record.

**Test.** `TestAnExportThatAProgramHasSavedUneditedChangesNoRecord` runs both programs against a node.
