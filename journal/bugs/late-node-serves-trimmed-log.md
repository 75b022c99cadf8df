# A node that had missed a trim handed new readers the removed values

**Found by** a model that made `TestATrimLeavesANodeThatIsCutOff` heal its partition again, as it first did. It then failed 5 times in 18.

**How it showed.** `grouplog trim 0s` had returned while a node was cut off. When the node came back, a sync or a read of a group at it still got the trimmed log. The manual advises that trim to keep a removed value from a new reader.

**Cause.** A read waits for the replica to have the horizon, but each replica carries a trim out later, in the background.

**Fix.** Once the nodes within reach are done, the trim commits one more entry in each shard, which says so (`store/overdue.go`). A replica that has this entry and has not carried the trim out refuses that shard's syncs and reads of groups as `unavailable`, after the router's usual wait. Cluster format 4 has the new call and the row `trimmed/reported`.

**Rejected.** Holding reads back from the horizon's own entry on. Every replica would stop answering for as long as each trim takes.

**Cost.** One entry for each shard in an operator's trim, and one atomic load in each plan of a reply. Not timed. A late node sends tablets elsewhere until it has trimmed, or for as long as its disk has no room for that.

**Left at first,** and gone since: a trim during an upgrade committed no such entry, and a backup did not wait for it. Every release that may run beside this one has the entry, and `Shard.BackupSnapshot` checks it.

**Tests.** `TestAReplicaIsOverdueFromATrimsReportUntilItHasTrimmed`, and `TestANodeThatHasMissedATrimSendsNoRemovedValue`, which failed 3 times in 5 without the fix.
