# Names that shared a hash withheld a new value

**Found by** a model testing import and export in release 0.3.0.

**How it showed.** An edit of `inspected` made the file's first `due` a conflict.

**Cause.** Names were known by 7 bits.

**Fix.** They are known by 64. For the costs, see [the design](../import-again.md#a-second-wrong-guess-one-memory-serves-all-files).

**Tests.** `TestImportingAgainUndoesNoEdit`.
