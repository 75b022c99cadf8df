# After a restore, a saved value lost and no problem was shown

**Found by** a model testing backup and restore.

**How it showed.** An edit lost one field to a conflict. Offered again after a restore, it lost its other field too, and the tablet showed nothing. The same hid a newer value that it overwrote.

**Cause.** An upload remembered the conflicts that it had reported by edit and code alone.

**Fix.** It remembers each conflict's time and a hash of its lost values (`sqlstore/reported.go`). The time recognises a receipt from the backup, which may lack the values. What an earlier release noted stands only for conflicts from before the restore.

**Cost.** About 50 bytes for each conflict of a retained upload.

**Test.** `TestAConflictOverOtherValuesAfterARestoreIsAnotherProblem`.
