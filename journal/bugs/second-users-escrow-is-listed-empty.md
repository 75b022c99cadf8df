# A saved edit in escrow was lost if it had to wait for another user's

**Found by** an independent tester (a model).

**How it showed.** Ana and then Ben saved notes on one order, from one tablet. Ben was reassigned, and a restore lost both. He synced first. The list had his call with the operation -2 and no values, and his note was gone.

**Cause.** His call left its upload to wait for hers. Only a sealed upload turned an edit in escrow into a void, so the new one carried the store's own marker. The server listed that under the call's id, and then took the real hand-in for a repeat.

**Fix.** It becomes a void in whichever upload it is sent. That costs nothing.

**Test.** `TestACallInEscrowThatHasWaitedForAnotherUsersIsListedWithItsValues`.
