# After an erase, a review spent a delete before its record's move

**Found by** an independent tester (a model).

**How it showed.** Ana moved an order and deleted it. After a restore and an erase, the office took the target's list first. The delete changed nothing, the move applied, and the order lived.

**Cause.** An erase lists each call in the region that it names, and two regions' lists had no order.

**Fix.** A review asks every shard for the device's earlier listed move of the record into the call's region, or for a create its earlier delete, and waits for that. `--force` passes it. It asks only for an erased call, or in a restored cluster.

**Rejected.** Having the tablet name the move: a shard knows only the ids of its own list, and uploads that are sealed cannot change.

**Cost.** Such a review reads all lists, and needs every shard unless it is forced. The order is by the tablet's clock, and holds only once the earlier call is listed.

**Test.** `TestAListedCallWaitsForItsTabletsListedMoveIntoItsRegion`.
