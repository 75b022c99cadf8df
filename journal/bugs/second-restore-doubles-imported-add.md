# A second restore doubled an imported add

**Found by** a model testing restores.

**How it showed.** A backup that held an imported total was restored before the tablet with the add had returned: 16 hours for 8.

**Cause.** A note counted only in the epoch in which it was made. It now has no epoch.

**Fix.** One rule replaces the notes that only a file's cells made: on a restored cluster, each number or list that an import or an office program changes is noted in the record's imprint, from the record before and after the commit (`decide/totals.go`). [resent-total-doubles-add](resent-total-doubles-add.md) has its cost.

**Test.** `TestNoWayOfSettingATotalDoublesAnAddAfterARestore`, which fails without the fix.
