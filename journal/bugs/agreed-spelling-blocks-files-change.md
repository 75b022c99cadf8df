# A value agreed in another spelling blocked the next change

**Found by** a model testing import and export in release 0.3.0.

**How it showed.** A tablet wrote `12` and the file `12.0`. The file's next change was a conflict.

**Cause.** The imprint held the fingerprint of the file's spelling.

**Fix.** It holds that of the canonical spelling. For the costs, see [the design](../import-again.md#a-second-wrong-guess-one-memory-serves-all-files).

**Tests.** `TestImportingAgainUndoesNoEdit`.
