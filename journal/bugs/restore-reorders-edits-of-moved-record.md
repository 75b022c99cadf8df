# After a restore, an older edit undid a later one

**Found by** a model testing backup and restore.

**How it showed.** A tablet edited a record, the office moved it, and the tablet edited it in its new region. After a restore the two edits applied in reverse.

**Cause.** Uploads to two regions were offered side by side unless the tablet's own move or delete linked them. A call that then followed its record went behind all that region's uploads.

**Fix.** One order by type and id (`device/turns.go`) replaces the rules for moves, deletes and shared tablets. An upload waits for earlier ones of other chains that share an id with it.
A call that would have to wait for a later upload *vacates* its own and is queued again under its old number, as [for a second restore](second-restore-doubles-edit.md). Uploads wait only for lower numbers, so nothing deadlocks.

**Rejected.** Letting a later upload pass whole ones. Two uploads can each hold a call that must precede one of the other's.

**Cost.** While uploads are offered again, each request reads the names of their records. Unrelated records with one id in two regions wait for each other then. Every request reads one more table, which is empty without a restore. Not timed.

**Test.** `TestEditsOfARecordThatOthersMoveKeepTheirOrderAfterRestores`, and `TestEachAppendComesBackOnceAndInOrderWhateverIsRestored` with random moves, users and restores.
