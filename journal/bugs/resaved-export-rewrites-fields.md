# An export that a spreadsheet had saved rewrote the fields of untouched rows

**Found by** models testing imports, in releases 0.3.0 and 0.4.0.

**How it showed.** `02134` came back as `2134`, `2027-03-12 14:30:15.250` as `30:15.3`, `14:30` as `02:30:00 PM`, and money, percentages, `true` and dates likewise. Each replaced the record's value as a clerk's edit, with status 0.

**Cause.** A field's fingerprint shows that it has changed, and not how. Release 0.4.0 rejected a change only if it could decode both notations and found one value, so every notation that it lacked got through.

**Fix.** The burden of proof is turned round: such a cell's change applies only if it keeps its notation and alters its value, or its column is named with `--edited`. A column that has changed throughout must be named too. Exports can be XLSX, whose text cells are not rewritten. [The decision](../resaved-exports.md) has the options and numbers.

**Cost.** An edit into another notation needs `--edited`. Values that earlier imports rewrote cannot be told from edits.

**Tests.** `TestWhatLibreOfficeRewritesIsKnown`, `TestAnExportedFieldThatASpreadsheetHasReformattedRejectsItsRow`, `TestAColumnThatHasChangedThroughoutMustBeNamed`, `TestARewrittenCellReplacesNoRecordWhoseExportedValueIsGone`.
