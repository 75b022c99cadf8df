# A tablet that was reinstated as it handed in had its failed calls applied, and erased itself

**Found by** a model testing with recorded histories.

**How it showed.** A tablet heard an order to erase, lost its link, and was reinstated while the same `Sync` was still trying. Its failed call applied. It then erased its store, and said that its edits had gone to the office.

**Cause.** The node refused a hand-in without an order by `Upload.surrender`, which the library never set. It read the request's own flag only for a device with an order. The library took any receipt for a hand-in.

**Fix.**
- A node answers a request with `surrender`, or a file for another author, with `erase_not_ordered` if the device has no order. The library then goes on with an ordinary sync, which [makes its failed calls problems again](reinstate-applies-failed-edits.md).
- The library also sets the flag on each upload, which a 0.3.0 node honours.
- Just before it erases, it sends an empty ordinary request, and erases only if that gets `erase_ordered`.
- An upload whose receipt shows that it was decided before the order is retained like any other, for a restore.

**Cost.** One request for each round of an erasure, and none for other syncs.

**Left.**
- A 0.3.0 node refuses the uploads that are sent as a hand-in as `forbidden`. They become problems, and are in the office's list, where a new node would let the good ones be saved. Asking for the order after every failure would narrow that, but doubles the connections that a poor link must carry.
- A 0.3.0 tablet keeps its store, and its `Sync` or `Live` ends with the new code. [Its next sync sends its failed calls](old-tablet-resends-failed-call-after-reinstate.md) as ordinary ones.

**Test.** `TestATabletThatIsReinstatedAsItHandsInKeepsItsStoreAndAppliesNoFailedCall`, `TestAnotherUsersFileIsNotHandedInWithoutAnOrder` and `TestAnEditSavedBeforeAWithdrawnOrderIsOfferedAfterARestore`. The script that showed it passes, also with 0.3.0's node or library on one side.
