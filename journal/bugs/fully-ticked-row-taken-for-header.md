# A row with every box ticked stopped an import

**Found by** the model that fixed `data-row-taken-for-header`.

**How it showed.** `ELM,east,leaning,cracked,rotten` after `P-1,east,,,` was "the header of another file", and no flag could load the file.

**Cause.** Only the row's id and its empty cells were looked at.

**Fix.** Its neighbour has `east` in the same column, and nothing in the ticked ones, which shows it to be data. See `joined-header-taken-for-data`.

**Cost.** A fully ticked row that shares nothing with its neighbour cannot be told from a header. It stops the import, and `--one-header` loads it.

**Test.** `TestARowOfColumnNamesIsNotAlwaysAHeader`. It fails without the fix.
