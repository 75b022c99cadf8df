# A live reply heard of changes late once its replica had moved

**Found by** a model testing release 0.3.0.

**How it showed.** After `node drain`, each change took a whole heartbeat period, which an app may set to half an hour.

**Cause.** The reply chose once between watching its node's replica and polling a peer. Nothing woke the watchers of a replica that was destroyed, or replaced by a Raft snapshot.

**Fix.** Both wake them, and the reply chooses again before each round. So one that began on a node without the shard also stops polling once the node has it.

**Cost.** One look at each table's holder in each round.

**Test.** `TestALiveTabletHearsOfChangesAfterItsNodeIsDrained` and `TestAWatcherHearsThatItsReplicaHasGone`. Both fail without the fix.
