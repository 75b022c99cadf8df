# Access after a restore

A restore took either the nodes' files or the operator's log, sorted the entries by their clocks, and skipped those from over a minute before the backup. Each of those choices let a revoked device back in.

It now starts from the latest state, by epoch and index in the meta shard, among the backup and the nodes' access files. It then merges every log, and [what the other epochs refused](bugs/later-epoch-drops-backups-revocation.md).

| Entry | Its position | It is applied |
|---|---|---|
| A withdrawal | Read after its commit | Unless the state is at or past it, or a reinstatement is known to follow it |
| A reinstatement | Read before its commit, after a barrier | Only if it is at or past the state |

The two bounds differ so that a race between operators can only leave a device revoked. One position, read after the commit, was rejected: a slow reinstatement could then seem later than the revocation that followed it.

Entries of earlier releases, and calls whose outcome is unknown, have no position. They are ordered only by the logs that have both, and against the backup by its own entries in that log. An operator's log of 0.3.0 does not say when a backup began, so all of it is replayed. That revokes again a device which another operator had reinstated, which is the safe mistake.

A node that was down cannot know what it missed. So the nodes' files count as complete only from as many nodes as a majority of the meta shard. In a cluster with more nodes than copies, they could all be other nodes that were down together; asking for nearly every folder there seemed worse.
