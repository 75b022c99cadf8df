# A review spent a call ahead of another device's move

**Found by** playing an independent tester's (a model's) random stories again, after [the fix for one device](erase-review-spends-delete-before-move.md).

**How it showed.** Ana and Ben shared a store, with tokens of their own. She added hours, he moved the order, and she added more. After a restore all came from escrow. Her second add was reviewed first, and met the conflict `removed`. With two tablets, her delete changed nothing, and his move then brought the order back.

**Cause.** A call waited only for listed moves under its own device's name.

**Fix.** It waits for anyone's earlier listed move of its id into its region, unless that is another's which has met `id_taken`.

**Cost.** An unrelated listed move can hold up a review until it is dismissed, or the review is forced. Between two tablets, the order is only as good as their clocks.

**Test.** `TestAListedCallWaitsForAnotherDevicesListedMoveIntoItsRegion`.
