# A changed value was skipped when fingerprints collided

**Found by** a model testing import and export in release 0.3.0.

**How it showed.** Two numbers that were searched for had one fingerprint, and the second was not applied.

**Cause.** Fingerprints had 40 bits.

**Fix.** They have 64, as those of edits do. For the costs, see [the design](../import-again.md#a-second-wrong-guess-one-memory-serves-all-files).

**Tests.** `TestImportingAgainUndoesNoEdit`.
