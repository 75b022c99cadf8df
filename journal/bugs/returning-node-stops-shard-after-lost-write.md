# A node that returned with another history stopped the sound leader

**Found by** a model testing the admitted limits of replication. The same panic failed CI now and then, in the planted fault "voting from an old disk" (`planted-old-disk-panics-leader`).

**How it showed.** Two nodes of three had gone on without writes that the third held as committed. When the third returned with the longer log, the leader died with "need non-empty snapshot". With the shorter log the shard stalled, and nothing said why.

**Cause.** Raft answers an append from before its commit with that commit, and the leader takes the answer for a match. Here the commit was of another history. Past the leader's log it made Raft ask for a snapshot. Within it, the two exchanged appends without end.

**Fix.** An acknowledgement now carries the term of its entry, in a field that Raft leaves unused and 0.3.0 ignores. A leader that lacks that entry drops the acknowledgement, counts the replica as lost and tells it. The replica logs an error, keeps its data and leaves Raft, and `status` says FORKED. A barrier now compares terms before indexes, so a longer log of an earlier term cannot pass one.

Rebuilding the replica by itself was rejected: both histories hold acknowledged writes, and which to give up is the operator's choice. So a shard that needs the forked replica for its majority waits for the repair in the manual.

**Not covered.** Two histories whose leaders had the same term look alike to this check. [Their content now tells them apart](fork-within-one-term.md).

**Cost.** No byte for a term under 128, and one look-up for each acknowledgement at each end. Not timed.

**Test.** `TestAReplicaOfAnotherHistoryKeepsItsDataAndHarmsNobody`. Without the fix it panics with the longer log, and never ends with the others. The explorer now checks that no replica is ever told of a fork.
