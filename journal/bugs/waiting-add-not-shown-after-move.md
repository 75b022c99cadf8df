# A shared tablet showed a moved record without an absent user's edits

**Found by** a model that played random stories on real stores.

**How it showed.** Ana's add waited on a shared tablet. The office moved the record, and Ben synced. The record showed in its new region without the add, which was only in the list of unsaved calls. It applies when Ana syncs.

**Cause.** An edit is laid over the record in its own region, and learns of a move only from its receipt, which only its author can get.

**Failed attempt.** The signed-in user's sync asked where the record was (`SyncRequest.locate`), and the store queued the absent user's unsent call again for that region, as a `moved` receipt does. The script passed. But the call then skips its own region's chain, which is where a second copy of the store is found out. With two copies, an add of 5 was saved as 10, with no problem on either:

- The other copy had saved it before the move. An inquiry (`device/absent.go`) could rule that out.
- The other copy sent it after the record had moved back. No inquiry can rule that out.

Both stories end with 5 without the change, so it was dropped.

**Fix.** The call stays queued for its region, and is only shown in the new one. That was out of reach until [the overlay became one replay over all of an id's regions](../queue-redesign.md#records-that-others-move). A sync asks with its first request, if the record's type is needed in another region, and again if the record has left the copy. Asking only at the end left the edit hidden after a cut.

**Test.** `TestAWaitingEditShowsWhereverOthersMoveItsRecord`.
