# Yesterday's file undid a move

**Found by** a model testing import and export in release 0.3.0.

**How it showed.** Once a file had caught up with a technician's move, the file before it moved the record back.

**Cause.** The imprint forgot that the region was only agreed with.

**Fix.** It remembers that, and such a record goes back to a region that it has left only with `--overwrite`. The first version lost the rows that a region had seen while the record was away; the model test found that, and a returning record now recalls them. For the costs, see [the design](../import-again.md#a-second-wrong-guess-one-memory-serves-all-files).

**Tests.** `TestARowUndoesNoMove` and `TestNoMixOfImportsUndoesAnEditOrIgnoresAChange`.
