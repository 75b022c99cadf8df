# Needs come by place under `Live`

**Found by** the fix of `sync-ignores-order-within-table`.

**How it showed.** An app came to need its own feeder and then the rest of the table. The feeder was ready last.

**Cause.** [Requests kept the order](sync-ignores-order-within-table.md), but an amendment did not. A table that had been unavailable or forbidden was asked for whole, and so was everything after 32 turns.

**Fix.** `Live` ends its reply if new needs take more than one request. A table that has had a fault is asked for its first missing need, and then has its turn again. The bound of 32 is gone: each turn brings at least one group, so the groups bound them.

**Cost.** A change of needs that turns back takes a new request under `Live`, with all its cursors. A first download takes a round trip each time that the missing needs turn back, which for thousands of shuffled ones is hundreds or more. A tablet that holds its needs pays nothing.

**Test.** `TestNeedsKeepTheirOrderUnderLiveAndAfterAnOutage` and `TestManyNeedsComeInTheirOrder`.
