# An untouched export undid a later edit

**Found by** a model testing import and export in release 0.3.0.

**How it showed.** A technician's former values came back when an export from before the edit was imported.

**Cause.** The export was merged against the last import, and not against what was exported.

**Fix.** Each exported row has fingerprints of its values in `_exported`, and only cells that differ from them are edits. Without that column, every difference is a conflict. For the costs, see [the design](../import-again.md#a-second-wrong-guess-one-memory-serves-all-files).

**Tests.** `TestImportingAgainUndoesNoEdit`, `TestAnExportChangesOnlyItsEditedCells` and `TestNoMixOfImportsUndoesAnEditOrIgnoresAChange`.
