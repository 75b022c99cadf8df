# After a restore, half of a call applied

**Found by** a model testing backup and restore.

**How it showed.** One call edited an order and a permit, and its author then lost access to permits. After a restore the order was done and the permit still out, with no problem shown.

**Cause.** The purge deleted the saved edits of the lost table one by one, and each was offered as a `SKIP`. A call that was purged whole vanished in silence.

**Fix.** The purge keeps the type and id of each such edit, and deletes its values. It is offered as an invalid edit, so a cluster that lacks the call rejects all of it, and the app gets the problems. A backup that holds the call answers with its receipt.

**Left.** What 0.3.0 has purged cannot be told from a call that failed.

**Cost.** The ids that the user has edited stay in the store for as long as the uploads are retained.

**Test.** `TestACallWithAnEditOfALostTableComesBackWholeOrAsAProblem`.
