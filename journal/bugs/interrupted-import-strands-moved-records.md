# An interrupted import stranded the records that it had moved

**Found by** a model testing import and export in release 0.3.0.

**How it showed.** After a wrong file was stopped, the right one left records in the wrong region, with status 0.

**Cause.** An import's move was marked like a technician's until its row arrived.

**Fix.** The move itself says that an import asked for it. A stopped run also reports its moves. For the costs, see [the design](../import-again.md#a-second-wrong-guess-one-memory-serves-all-files).

**Tests.** `TestAFileTakesBackTheMovesOfAnInterruptedImport`.
