# `office conflicts` failed with many distant shards

**Found by** a model testing release 0.3.0.

**How it showed.** With 1,024 shards 24 ms apart it gave up: the node had gone silent.

**Cause.** The shards were asked in turn, each behind its own barrier. The list of refused calls did the same.

**Fix.** Both lists use `shardedList`. After a second it asks the remaining shards together whether they have anything, and after three it ends a page that is not empty. Asking all for their pages at once could take 4 MiB for each shard.

**Cost.** A page may be shorter than its limit, as it could already for its size.

**Test.** `TestAListOverManyDistantShardsAnswersInTime`. It calls the new code, so it never ran on the old; the case did.
