# An export never ended with many distant shards

**Found by** a model testing this release's fixes.

**How it showed.** With 1,024 shards and 50 ms between nodes, the export of one record had not ended after 90 s.

**Cause.** A reading of departures must ask every shard. A page ends after 3 s, and the next began afresh, so `more` stayed true.

**Fix.** Shards are read in order. A page says how many are finished, and the next request skips those, so a reading ends however slow or busy the shards are. One that has never been written is not asked. A shard that fails holds the count, and is an error once it is first, so the client's patience applies.
The count is not in the cursor's first shard, since a node of 0.3.0 may answer the next page and gives that another meaning. Asking only shards that have moved on or have a move under way would not end under load.

**Cost.** One member in the reply, for those who prefer moves. The export above takes 1 s.

**Test.** `TestAReadingOfDeparturesEndsOverManyDistantShards`. It fails if no shard is skipped.
