# An export that a spreadsheet had saved rewrote the fields of untouched rows

**Found by** a model testing this release's fixes to imports, as a lead.

**How it showed.** A postal code `02134` came back as `2134`, a long number as `1.23457E+11`, and a date in the spreadsheet's own notation. Each replaced the record's value as a clerk's edit, with status 0. Replacing the text stood in for the spreadsheet.

**Cause.** Only the id, region and place were checked. A field's fingerprint shows that it has changed, and not how.

**Fix.** The server has the exported value whenever an edit would apply. Rows of a CSV export ask it (`Import.may_be_resaved`) to reject them if a field is that same number, date or time written another way, also with `--overwrite`. A changed sign or decimal point is a person's. `--verbatim` does not ask.

Carrying such values in `_exported`, as ids are, was considered. A column that is deleted before the file is passed on would then stay readable in it.

**Cost.** Two bytes in each such row. A change of notation that is meant needs `--verbatim`. Not caught: a row that creates its record, a sum of money or a percentage in another notation, `TRUE` for `true`, a date saved as a count of days, and any row that a node of 0.3.0 decides. Values that were rewritten cannot be told from edits.

**Test.** `TestAnExportedFieldThatASpreadsheetHasReformattedRejectsItsRow`. It fails without the fix.
