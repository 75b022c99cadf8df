# A joined file's header is taken for data, and its rows go into the wrong fields

**Open.** Found by a model testing this release's fixes. No fix has been tried; this is its report.

**Kind.** Wrong data, status 0. New in 332904f: 0.3.0 stops at the header.

**Promise.** I5, and docs/import.md: "With other columns, the import stops there". The page now excepts "a row whose id looks like the last one's", so this is a bad trade rather than an undocumented one: a loud stop on a rare valid file became silent misreading of a bad one.

**Trigger.** `user,email,phone` / `john,…` / `user,salary,email` / `mary,9000,m@x`. The last id is as long as the id column's name, in the same case. Also `ID` after `OH`. CONTROL=1 has `johnny`.
A second way, not in the page: `pole,district,height,note` followed by `pole_id2,district,width,note` (a digit in the other name for the id) stores widths as heights.

**Got.** mary has `email` 9000 and `phone` m@x, and there is a record `user`.

**Cause.** `internal/bulk/importer/header.go:142`: `isData` returns true on the id's shape alone, before the loop that looks for names in other columns.

**Repeats.** Always.

**Fix.** Let the shape excuse only the id's cell: a row with any other column's name outside that name's own column is a header.
