# A correction in an export was dropped

**Found by** a model testing import and export in release 0.3.0.

**How it showed.** The office set a cell back to the imported value. Nothing changed, with status 0.

**Cause.** The row was compared with the last import, and passed for a repeat.

**Fix.** It is compared with its own baseline, and the correction applies. For the costs, see [the design](../import-again.md#a-second-wrong-guess-one-memory-serves-all-files).

**Tests.** `TestNoMixOfImportsUndoesAnEditOrIgnoresAChange` and `TestAnExportChangesOnlyItsEditedCells`.
