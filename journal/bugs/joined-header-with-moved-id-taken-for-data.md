# A joined file's header was still taken for data

**Found by** a model testing this release's fixes to import and export.

**How it showed.** `area,id,height,2027`, `name,id,colour` and `key,note,remark,` became records, and the rows below went into the wrong fields, with status 0. A second file's title became a record too.

**Cause.** Three earlier fixes counted how many of a row's cells were names, and took empty cells for a sign of data. Headers have both.

**Fix.** One rule replaces the counting. A row that holds any column's name is a header, unless one of its cells is like its neighbour's: the same but for digits, with UUIDs and e-mail addresses counted as digits. Years, and the column's own name with another number, show nothing. A sparse row just above a later header, with no such cell, is rejected as a title.

Stopping at every row with the id's name in another column was tried. It refuses `anna,user,555` under `--id user`, which is plain data.

**Cost.** A row of words with a column's name and nothing in common with its neighbour stopped the import, until `plain-row-stops-import-as-header` narrowed the rule. No rule can tell every header: one with none of the first's names passes, and so does one that renames the id's column and has a name such as `5` over a column of numbers.

**Test.** `TestARowThatMayBeAHeaderStopsTheImportUnlessThereIsOnlyOne` and `TestAJoinedFilesTitleIsNoRecord`. They fail without the fix.
