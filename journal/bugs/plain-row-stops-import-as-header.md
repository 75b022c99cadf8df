# A plain row of data stops an import as "another file's header"

**Open,** and not yet attempted. **Found by** a model testing the fixes to imports, whose report follows.

**Kind.** A regression of 76ea54a in plain use; its parent's build and 0.3.0 load all four files. Rank 3: it is loud, and `--one-header` gets round it. docs/import.md was changed to describe the rule, so this is a cost to weigh rather than a broken page.

**Promise.** A CSV file with one header is read; "a row that is bad does not stop the others".

**Trigger.** One cell equals a column's name in any case (`y` under `id,x,y,active`; the kind `pole`; the unit `unit`), and no cell has the digit pattern of the row before. That takes ids such as slugs, user names or ULIDs, or a file of one row.

**Got.** The import stops at that row, and no later row is loaded. `1017,-1.5,52.1,y` is taken for a header, though it has three numbers. A nightly job breaks on the day on which such a row first comes, or the rows' order changes.
**Expected.** The rows load.

**Cause.** internal/bulk/importer/joined.go, `isHeader`: one name is enough, and only `alike` can clear the row. That never holds without a neighbour, nor for `52` and `52.1`, or `-1.5` and `0.5`.

**Repeats.** 3 of 3.

**Fix.** Let a cell that is a number, and no year, clear a row whose column has a word for a name, with or without a neighbour. Count one-letter names only if the row has several names.
