# Yesterday's row undid an edit if it had no coordinates

**Found by** a model testing import and export in release 0.3.0.

**How it showed.** An old row reopened an order, once a later row had brought coordinates.

**Cause.** Old rows were known by a hash of the whole row, which took in the place of the row before.

**Fix.** Each field remembers its earlier values, and hashes of rows are gone. Those that 0.3.0 stored are tried with and without a place. For the costs, see [the design](../import-again.md#a-second-wrong-guess-one-memory-serves-all-files).

**Tests.** `TestImportingAgainUndoesNoEdit` and `TestImprintsOfAnEarlierReleaseUndoNoEdit`.
