# An edited export let the nightly file undo an edit

**Found by** a model testing import and export in release 0.3.0.

**How it showed.** After one cell of an export was corrected, the nightly file's constant "open" replaced a technician's "done".

**Cause.** The export became the record's last row, so the file's unchanged value looked like a change from an agreed one.

**Fix.** An export is merged against its own baseline, and is another writer to files. For the costs, see [the design](../import-again.md#a-second-wrong-guess-one-memory-serves-all-files).

**Tests.** `TestNoMixOfImportsUndoesAnEditOrIgnoresAChange` and `TestImprintsOfAnEarlierReleaseUndoNoEdit`.
