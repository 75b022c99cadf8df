# `--overwrite` could not move a record back

**Found by** a model testing import and export in release 0.3.0.

**How it showed.** With `--ids unique --overwrite`, a record stayed where a technician had moved it, and the message advised `--overwrite`.

**Cause.** The importer left such a row to the server, without looking at the flag.

**Fix.** It moves the record. One that was moved and then deleted still does not come back until its redirect is swept. For the costs, see [the design](../import-again.md#a-second-wrong-guess-one-memory-serves-all-files).

**Tests.** `TestARowUndoesNoMove`.
