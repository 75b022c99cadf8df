# A second restore applied an edit twice

**Found by** a model testing backup and restore.

**How it showed.** After one restore an add followed its record to another region. A later backup, which held the add, was then restored: 8 hours became 16.

**Cause.** The call had moved to a new upload, and the store forgot the one that the second backup held it in.

**Fix.** The table `vacated` (store format 3) links such a call to each upload that it has left since a restore. That upload is sent with an invalid edit in its place, so its receipt says in every history whether the call applied there.
The call waits for that receipt, and is skipped if it did. The tablet does not release these receipts, since `below_mark` would not tell the histories apart.
An upload whose receipt was lost before the restore counts too. A call that failed after one restore, and that the next backup holds, turns from rejected to parked. An upload that one restore lost is probed again after the next.

**Later.** This left [calls that the app retried, or that 0.3.0 had followed](second-restore-doubles-retried-or-old-call.md).

**Cost.** The server keeps such a tablet's receipts until the vacated upload expires, 14 days by default.

**Test.** `TestAnEditThatFollowsItsRecordAfterOneRestoreIsNotDoubledByTheNext`, `TestAProblemIsParkedIfTheNextRestoreHoldsItsEdit`.
