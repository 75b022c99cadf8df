# An imported total of 0 doubled an add after a restore

**Found by** a model testing restores.

**How it showed.** A stock of 5, an add of -5, a restore, and a file that says 0 ended at -5.

**Cause.** The number 0 did not count as a total, but adds can be negative.

**Fix.** One rule replaces the notes that only a file's cells made: on a restored cluster, each number or list that an import or an office program changes is noted in the record's imprint, from the record before and after the commit (`decide/totals.go`). [resent-total-doubles-add](resent-total-doubles-add.md) has its cost.

**Test.** `TestNoWayOfSettingATotalDoublesAnAddAfterARestore`, which fails without the fix.
