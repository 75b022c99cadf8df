# An export that a spreadsheet had saved made second records

**Found by** a model importing files as spreadsheets save them.

**How it showed.** The id `007` came back as `7`, and was created beside the first with status 0. Columns' names in another case, and `1,200.5` in a `:json` column, got messages that did not name the cause.

**Cause.** A row whose `_exported` does not fit its id counts as a new record's, as a copied row should.

**Fix.** If `_exported` fits the id with zeros before it, the row is rejected. The two messages name the cause.

**Cost.** Exports of 0.3.0 have no `_exported`, so it cannot be told there. Records made so cannot be told from copies.

**Test.** `TestAnExportThatASpreadsheetHasChangedNamesTheCause`. It fails without the fix.
