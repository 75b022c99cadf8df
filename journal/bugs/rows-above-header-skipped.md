# Rows of data are skipped as titles

**Found by** a model testing import and export.

**How it showed.** Up to 49 rows above the header were in no count, with status 0.

**Cause.** Any line that lacked the named columns was a title.

**Fix.** A line that is as full as the header stops the import if it has a number, or if there are two such.

**Cost.** One such line without a number still counts as a heading, and so do rows with empty cells.

**Test.** `TestRowsOfDataAboveTheHeaderAreNoTitles`. It fails without the fix.
