# A plain row of data stopped an import as "another file's header"

**Found by** a model testing this release's fixes to imports.

**How it showed.** `1017,-1.5,52.1,y` under `id,x,y,active`, and `fuse,Fuse,unit` under `id,name,unit`, stopped the import. Release 0.3.0 loads both.

**Cause.** Since `joined-header-with-moved-id-taken-for-data` one name made a header, and only a cell with its neighbour's pattern of digits could clear the row. A test's file, `x,a` under `id,a`, had been changed to fit.

**Fix.** A number clears a row in any notation, and without a neighbour. A row with few names also has to stand out: it has a word where the row above or below has a number, or words where both have codes such as `P-1`. One code is enough if it has the id's name. The test has its file back.

**Cost.** Between tables that hold only words, a header with few of the first one's names, and not the id's in its place, is taken for data, as in 0.3.0. Nothing tells it from `fuse,Fuse,unit`.

**Test.** `TestARowOfColumnNamesIsNotAlwaysAHeader` and `TestJoinedFilesAreReadByTheirOwnHeaders` fail without the fix. `TestARowThatMayBeAHeaderStopsTheImportUnlessThereIsOnlyOne` has more headers that must still stop it.
