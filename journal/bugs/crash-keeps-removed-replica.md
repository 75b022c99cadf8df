# A crash during a removal kept the replica's data for good

**Found by** a model testing the core. Deleted records stayed in the files of a drained node.

**Cause.** The tombstone is made durable before the data is deleted, and a start that found it did not finish the work.

**Fix.** A start empties every shard that has a tombstone, which also mends earlier crashes. Data of a shard that the Raft log does not know at all, as after the log's folder was removed, still stays: it is kept until a leader shows that it has better.

**Cost.** A start opens the shards that have tombstones.

**Test.** `TestAStartDeletesTheDataThatARemovalLeft`.
