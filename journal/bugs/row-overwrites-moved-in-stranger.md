# A new row replaced a record that had been moved to its id

**Found by** a model testing import and export in release 0.3.0.

**How it showed.** A tablet moved east's pole 7 to west. West's own new pole 7 then replaced it, with status 0.

**Cause.** The row was merged against the imprint that the record had brought along, in which every value was an import's.

**Fix.** Without `--ids unique`, the first row that would change a record which another writer has moved in is rejected, and nothing is remembered of it. Without `--ids`, a change of the region's column alone is let through. So a file that catches up with a move and changes another cell now needs `--ids unique`. For the costs, see [the design](../import-again.md#a-second-wrong-guess-one-memory-serves-all-files).

**Tests.** `TestARowReplacesNoRecordThatWasMovedToItsID`.
