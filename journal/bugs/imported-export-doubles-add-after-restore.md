# Importing an export after a restore doubled its adds

**Found by** a model testing restores.

**How it showed.** A tablet added 8 hours, and the table was exported. After a restore the export was imported with `--overwrite`, as the manual says, and the tablet returned: 16 hours, with no conflict.

**Cause.** An export's row takes another path than a file's, and that noted no total.

**Fix.** One rule replaces the notes that only a file's cells made: on a restored cluster, each number or list that an import or an office program changes is noted in the record's imprint, from the record before and after the commit (`decide/totals.go`). [resent-total-doubles-add](resent-total-doubles-add.md) has its cost.

**Test.** `TestNoWayOfSettingATotalDoublesAnAddAfterARestore`, which fails without the fix.
