# An overwritten export let the next import erase edits

**Found by** a model testing import and export in release 0.3.0.

**How it showed.** After an export was imported with `--overwrite`, the unchanged nightly file put back its own values and removed technicians' fields, with status 0.

**Cause.** `--overwrite` marked every value of a row as written by an import, also those that it only agreed with, in the one memory that all files shared.

**Fix.** An export no longer changes what is remembered of files, and `--overwrite` marks only the values that it changes. What 0.3.0 stored is doubted for one row. For the costs, see [the design](../import-again.md#a-second-wrong-guess-one-memory-serves-all-files).

**Tests.** `TestImportingAgainUndoesNoEdit`, `TestAnExportChangesOnlyItsEditedCells`, `TestNoMixOfImportsUndoesAnEditOrIgnoresAChange` and `TestImprintsOfAnEarlierReleaseUndoNoEdit`.
