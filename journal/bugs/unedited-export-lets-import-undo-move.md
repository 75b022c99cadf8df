# An untouched export let the nightly file undo a move

**Found by** a model testing import and export in release 0.3.0.

**How it showed.** After an export was imported, the unchanged nightly file moved a record back.

**Cause.** The export's row cleared the mark of another writer's move.

**Fix.** An export changes nothing that is remembered of files, the region included. For the costs, see [the design](../import-again.md#a-second-wrong-guess-one-memory-serves-all-files).

**Tests.** `TestAnExportChangesOnlyItsEditedCells` and `TestNoMixOfImportsUndoesAnEditOrIgnoresAChange`.
