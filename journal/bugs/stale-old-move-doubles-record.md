# A 0.1.0 tablet's stale move doubled a record that had passed through its target

**Found by** a model testing moves. Release 0.3.0 has it.

**How it showed.** Offline, a tablet moved a pole from east to west. The office moved it to west and on to north. After the sync there was a pole in both.

**Cause.** The copy replaced west's redirect. The search for the original stopped where its trail met the copy, so nothing was taken back.

**Fix.** The search goes on by the redirect that the copy has replaced. Two more mistakes of the kind went with it:
- If the original had been deleted in the target or beyond it, the copy brought it back. The search now asks the target whether the trail has ended there.
- Taking a stale copy back left a redirect to its original, even where the copy had replaced another record's. The replaced one now comes back.

Records that are doubled already stay so, since 0.3.0 kept nothing that tells a copy from a create.

**Cost.** One more lookup for such a failed move. Not timed.

**Test.** `TestTwoStepMovesThatWereMadeOffline`.
