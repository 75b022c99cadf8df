# After a restore, another user's saved edits vanished, and nothing showed it

**Found by** a model testing backup and restore.

**How it showed.** Ana's edit was saved after the backup. After the restore Ben synced on the same tablet: the edit left the screen, and `Status` and `Unsaved` showed nothing.

**Cause.** Only an upload's author offers it again, and its edits kept their old receipts meanwhile, so they counted as saved.

**Fix.** If a store has another user's uploads to offer again, the tablet first sends a *probe* for every such upload (`device/lost.go`): its number and sum, no edits, and a predecessor that cannot match.
Servers of 0.3.0 already answer that with the stored receipt, or refuse it without effect. The edits of a refused one lose their receipts (`sqlstore/lost.go`), so they are shown as pending, counted, listed, and waited for like any sent edit.

**Rejected.** Sending Ana's edits under Ben's token would put his name and scopes on them. Treating all of her retained edits as unsaved would lay two weeks of values that the backup holds over newer ones, and hold up Ben's edits for nothing.

**Cost.** One small frame for each retained upload, on shared tablets after a restore. Not timed.

**Left.** If the author never signs in again, the edits stay pending, and cannot be withdrawn. Where 0.3.0 has already taken the restored copy, a lost add is counted and listed, but not shown in its record.

**Test.** `TestEditsThatARestoreLostWaitInViewForTheirAuthor`.
