# A region's positions counted the calls of other shards

**Found by** the model that added [the floor](id-reused-elsewhere-revision-falls.md) in 0.4.0.

**How it showed.** A token for north alone creates a record. South, in another shard, takes 130 writes and a delete. North's next new record had a position 131 higher.
So a token could tell how many calls the busiest shard with deletes took, and when it had had a delete. It learned no region, id, writer or value.

**Cause.** An upload with a delete raised the floor to its shard's position, and an upload that might create committed above the floor.

**Fix.** Revisions are no longer positions, so a create moves no position. The floor that revisions come from rises with the time, and not with any shard's count. [The floor](../floor.md#what-a-revision-tells) has the design, and what is left to see.

**Tried before.** Positions that were above both the floor and the clock: one jump of a leader's clock brought the whole leak back, and every position in every sync took eight bytes.
A floor for each id would tell any writer that a given id has been deleted in a table that it may not read.

**Test.** `TestOtherShardsCallsShowInNoPositionOrRevision`.
