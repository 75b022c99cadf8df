# After a restore, a shared tablet hid the last user's saved edits

**Found by** a model testing backup and restore.

**How it showed.** Ana created an order, added 8 hours and set its status, with a sync after each. After a restore Ben synced, and saw the order as it was created, until Ana synced again.

**Cause.** Probes take receipts away one upload at a time, in any order, while the copy is still that of before the restore. The first lost edit was laid over a copy that held the later ones too.
The next loss made a base of that state, and marked the later edits as included. An add then froze it.

**Fix.** One rule for this bug and [three](restored-shared-tablet-shows-older-value.md) [of its](restored-move-shows-add-twice.md) [family](restore-hides-record-that-was-moved-back.md): losing a receipt changes nothing that the app sees (`sqlstore/lost.go`).
The first loss pins the record with all of its settled edits. That base is shown, add or no add, until a download has replaced the old copy. So a sync that is cut between two probes shows no older value either.
A base without a record then includes nothing, so that a lost create is shown even if others had deleted the record.

**Cost.** None outside a restore. A record with such a base reads one more setting when it is worked out.

**Tests.** `TestALoneTabletsViewOutlastsEveryRestore` plays two users' creates, patches, adds, appends, moves and deletes across three restores, and compares the view at every step of every sync. Without the fix, 8 of its first 10 seeds fail.
`TestEachAppendComesBackOnceAndInOrderWhateverIsRestored` now looks at the view after every step too.
