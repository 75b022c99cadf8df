# An export that a spreadsheet had saved still doubled or moved records

**Found by** a model testing this release's fixes to import and export.

**How it showed.** Ids came back as `1.23457E+11`, `4.1` or `12-Mar`, regions and places without their zeros. Records were made or moved, with status 0. `sed` stood in for the spreadsheet.

**Cause.** The fix of `resaved-export-doubles-record` guessed the exported id by adding zeros. Rounding and dates cannot be guessed back.

**Fix.** `_exported` carries the region, type, id and place if they look like a number or a date. A row is rejected if one has come back in another notation, or as the same numbers padded, trimmed or rounded. Other numbers in the same notation, as `008` after `007`, are a person's copy or move. Without `_exported`, a CSV export is checked for long numbers as other files are.

**Cost.** A few characters in such rows. A change that is meant, as region `01` to `1`, needs `--verbatim`. So does a real id such as `1,234,567` in a CSV export without `_exported`: nothing in the file tells it from a formatted one, and letting it pass would double records in silence. For other fields, see `resaved-export-rewrites-fields`.

**Test.** `TestAnExportedNameThatASpreadsheetHasReformattedRejectsItsRow` and `TestAnExportWithoutStampsIsCheckedForLongNumbers`. They fail without the fix.
