# An edited export let the next import remove fields

**Found by** a model testing import and export in release 0.3.0.

**How it showed.** An export's row lost as a conflict. A later nightly row then removed the technician's fields that its file has no column for.

**Cause.** Without an imprint, values that equalled the row's were taken for an import's.

**Fix.** Agreeing never counts as writing, an export is not remembered as a row, and no file removes a value that it only agreed with. For the costs, see [the design](../import-again.md#a-second-wrong-guess-one-memory-serves-all-files).

**Tests.** `TestImportingAgainUndoesNoEdit` and `TestImprintsOfAnEarlierReleaseUndoNoEdit`.
