# After a restore, one user's retry of another's failed add is not sent until that other user signs in

**Open in part:** the retry can now be withdrawn, but still waits. **Found by** a model testing the fixes to the tablet library, whose report follows.

**Kind.** Regression of 49c6959 (passes on its parent and with 0.3.0's library). A hang, with nothing lost: rank 2 or 3. One restore, a shared tablet, no copy of the store.

**Promise.** T7: "`Withdraw` takes back only an unsent one", and client.md: "`Withdraw` takes back one that has not been sent". T8 and client.md, Users: an edit waits only if another user's waiting edit touches its record. Here the other user has no unsaved edit.

**Trigger.** After the backup, a call of Ben's with an add fails. The cluster is restored. Ana syncs, makes the add again with `ResolveAll`, and patches the record. Ben stays away.

**Got.** Every `Sync` returns `ErrEditsWait`. `Unsaved` lists only Ana's two calls. Neither reaches the server, nor would any later edit of the record. `Withdraw` of the retry says "the edits have been sent", which is false. Only a sync with Ben's token ends it.
**Expected.** Both are saved, as without the restore (the control).

**Cause.** `vacateFailed` (internal/tablet/device/sqlstore/vacated.go:68) now puts every failed call of a retained upload in `vacated`. `noteRetry` (retried.go) links the retry to Ben's upload, which the probe has found lost and which only Ben can send. So `mayHaveApplied` holds: the retry is `InDoubt` in `orderTurns` (device/turns.go), and `mayBeHeld` refuses `Withdraw`.

**Repeats.** 4 of 4.

**Fix.** Do not link a retry to a call in `FailedFirst` unless the store is known to have a copy; or count an upload that a probe has found `Lost` as answered in `mayHaveApplied`.

**Elsewhere.** The same link makes the retry pass for an add that is offered again: retried-add-dropped-after-restore.

**Attempt.** A retry's link to a call in `FailedFirst` was ignored once a probe had found the upload lost. The retry was then sent, and could be withdrawn. But another copy of the store can still send the first add under that upload's number, which only its author can take. 10 + 5 then made 20, which is worse than the wait, so the change was taken out. Not linking the retry at all leaves the same gap. `TestRetryOfAnotherUsersAddIsNotDoubledByACopyThatComesLater` shows it.

**Fixed: `Withdraw`.** `mayBeHeld` no longer counts the link of a retry to a call in `FailedFirst`. Only another copy of the store can have saved that call, as it can any unsent one. So `Unsaved` shows the retry as unsent, and `Withdraw` takes it back, which frees the later edits of its record. A retry that has been in an upload of its own is still refused. `TestRetryThatWaitsForAnotherUserCanBeWithdrawn` and `TestRetryThatHasBeenSentCannotBeWithdrawnAfterARestore` show both.

**Still open: the wait.** To count once, the retry must wait until the first upload's number is taken. Considered and not built: sending that upload under Ana's token when it has only Voids. That helps only if Ben has saved nothing else in the region since the backup, since his chain goes in order. A full fix needs a way to bar one call on the server without taking its upload's number, which is a change of the protocol.

**Test.** The script `retry-waits-for-absent-user-after-restore`, which is expected to fail.
