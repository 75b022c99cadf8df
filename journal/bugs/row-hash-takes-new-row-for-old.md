# A new row passed for an old one

**Found by** a model testing import and export in release 0.3.0.

**How it showed.** A row that was searched for had an earlier row's hash, and its change became a conflict.

**Cause.** Rows were known by 32 bits.

**Fix.** No new hash of a row is stored. Those from 0.3.0 remain, and can only make a conflict. For the costs, see [the design](../import-again.md#a-second-wrong-guess-one-memory-serves-all-files).

**Tests.** `TestImportingAgainUndoesNoEdit`.
