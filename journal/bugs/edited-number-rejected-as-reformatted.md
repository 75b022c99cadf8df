# A person's edit of an exported place was rejected as a spreadsheet's

**Found by** a model testing this release's fixes to imports.

**How it showed.** `_place` was edited from `12.5` to `13`, or from `3-12` to `47`. Each row was rejected, with its other edits.

**Cause.** The fix of `resaved-export-still-doubles-records` took any change of notation for a spreadsheet's, unless the exported text was a whole number.

**Fix.** The new text must also be able to mean the same: it has the same digits or value, or is the date's parts with some added or dropped, a count of days, or a time or fraction in another form. One with a month's name or an exponent is rejected as before.

**Cost.** A column that somebody has formatted to fewer decimals, so that `12.5` is saved as `13`, passes for edited.

**Test.** `TestAnExportedNameThatASpreadsheetHasReformattedRejectsItsRow` has the new pairs, and fails without the fix.

Release 0.5.0 has [replaced this decoding by a rule](../resaved-exports.md). An edit into another notation is rejected again, and `--edited` lets it in.
