# A person's edit of an exported place is rejected as a spreadsheet's

**Open,** and not yet attempted. **Found by** a model testing the fixes to imports, whose report follows.

**Kind.** A regression of 9547f58; the earlier build and 0.3.0 pass. Rank 3: loud, and `--verbatim` gets round it, but turns the check off for the whole file.

**Promise.** docs/import.md: an edited cell of an export applies. Only a reformatted id, region or place is rejected.

**Trigger.** `_place` is edited from `12.5` to `13`, or from `3-12` to `47`. Ids and regions go through the same check.

**Got.** Both rows are rejected, with all their other edits. **Expected.** They apply, as `13.5` and `4-7` do. (A cell formatted to no decimals could show 12.5 as 13, but nothing makes 47 of 3-12.)

**Cause.** internal/format/flat/numerals.go, `Reformatted`: `notation != "0" ||` takes any change of notation for a spreadsheet's, unless the exported text was a whole number.

**Repeats.** 3 of 3.

**Fix.** If both are plain decimals, compare their values. Take a whole number after a date-like text for a spreadsheet's only if it could be a serial date.
