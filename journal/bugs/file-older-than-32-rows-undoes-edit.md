# A file older than 32 rows undid an edit

**Found by** a model testing import and export in release 0.3.0.

**How it showed.** A month-old file reopened an order, with status 0.

**Cause.** Only the last 32 rows were known as old.

**Fix.** Each field remembers all its earlier values, in a Bloom filter after the first 32. Rows that had left the window before the upgrade stay unknown. For the costs, see [the design](../import-again.md#a-second-wrong-guess-one-memory-serves-all-files).

**Tests.** `TestAFileOfAnyAgeUndoesNoEdit`.
