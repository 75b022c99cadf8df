# A rejected row that adds an attachment can leave its record moved

**Found by** the model that fixed [rejected-row-moves-record](rejected-row-moves-record.md), by reading.

**How it showed.** The office closed an order just after the import had moved it. A rule rejected the row, and the record stayed moved.

**Cause.** Such a row follows its move, since the catalog has been told only of the files that the record brings.

**Fix.** The move keeps its writer's read scopes, and the target tells the catalog of the row's files with those of the record. So such a row applies in the arrival's commit like any other.

**Cost.** The scopes are stored with each move of an import.

**Test.** `TestARowThatAddsAFileAndItsMoveAreOneChange`.
