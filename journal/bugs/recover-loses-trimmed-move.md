# `recover` lost a moved record whose source had been trimmed

**Found by** an independent tester (a model), as `recover-loses-trimmed-move`.

**How it showed.** A node was down, records moved, and `trim 0s` ran. After `recover` from that node and another, some records were in no region.

**Cause.** The target's surviving replica lacked the arrival, and the only other copy had been in the source's history.

**Fix.** Before a trim passes a departure, it asks whether every replica of the target has caught up. If not, it keeps a copy of the record as it is now. Each operator's trim, and the hourly sweep, renews that copy or drops it, so it holds no value longer than erasure allows. Mending uses it, and notes its position, so that [the edits in it are recognised](../mended-edits.md).

**Cost.** A trim that passes moves asks each of their target shards once, and waits up to 250 ms for a replica. While one is behind, it reads each such record, and writes up to 8 MiB for a shard.

**Tests.** `TestATrimKeepsTheMovedRecordThatAReplicaLacksButNotItsOldValues`.

**Rejected.** Holding the trim back, which would keep removed values for as long as a node is down.

**Limits.** [That of 8 MiB is gone](recover-loses-large-trimmed-moves.md). Until 0.7.0, [trims during an upgrade](upgrade-trim-leaves-recover-no-copy.md) kept no copy. `recover` also names a record that was deleted after its move, and refuses: a trim must not keep that id, and nothing is lost by going on.
