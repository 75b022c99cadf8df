# A row of ticked boxes was taken for a header

**Found by** a model testing import and export in release 0.3.0.

**How it showed.** `P-2,east,leaning,cracked,` stopped the import as "the header of another file".

**Cause.** A row was a header if half of its filled cells named columns, or if its id was the name of the id's column.

**Fix.** A row of the header's width is data if its id has the shape of the last row's, as `ID` after `IA`. It is data too if each name stands in its own column, and its id has a digit or a box is empty.

**Cost.** That guess took some headers for data. `joined-header-taken-for-data` has the rule that replaced it.

**Test.** `TestARowOfColumnNamesIsNotAlwaysAHeader`.
