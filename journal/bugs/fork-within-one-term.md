# After a fork within one term, replicas served different records for good

**Found by** a test that restores a machine with its memory on three real nodes, written to see the office hear of the fork. Release 0.4.0 has it.

**How it showed.** The node that had the lost writes returned, and `status` was green. It served the records 1, 2, lost and lost-too, and the others 1, 2, 4 and 5. Readers of the feed were never told of any fork.

**Cause.** A fork was looked for by terms alone, on the guess that two histories would differ in them. But the restored node stands for the next term in both, and wins it in both. Raft then takes different entries for the same.

**Fix.** Appends and acknowledgements carry a *fingerprint*: the checksum, which the log keeps anyway, of the last proposal up to the entry that they name. Raft's own entries are skipped, since they can be alike in both histories. A follower also compares the entries of an append that it seems to have already.
It does so before Raft sees the append, so the histories do not mix. No promised fault can raise the alarm, because under those a term and an index name one log, which the explorer checks after every step. The field is one that Raft leaves unused; 0.4.0 ignores it, and sends zero, which means unknown.

The replica that is set aside and its leader both tell the meta shard, since either may be emptied before that has a quorum again. The count of such reports is added to the epoch that the office sees. The returning node can win the election, so `FORKED` may show on a node that is to be kept: `trust-disk` now lets it back in, and `status` no longer advises emptying it.

**Rejected.**
- A running checksum over the whole log. It needs a stored start that all replicas agree on, also across an upgrade and in Raft snapshots, and adds only the case in which both histories end in the very same proposal.
- The handshake's finding that a disk is older than remembered. That is also what a promised old disk looks like, after it has been verified. And a machine that is restored with its memory goes on counting batches in the same boot, so it can pass what its peer remembers.
- Comparing the stores' digests. It finds the fork only after both sides have answered, and needs a pause at one index.

**Still open**, as `restored-machine-passes-as-current`, whose script plays the first. The loss itself [cannot be prevented](restored-machine-passes-as-current.md), and a node that never returns shows nothing. These three could be found:
- The leader's log has gone past the returning node's. That node gets a Raft snapshot, so the replicas agree, but nobody is told. By default this takes an absence of 20 minutes, or less under heavy writes.
- All of a shard's lost writes were in the node's last batch, so it had not stored their commit, and the other history has a higher term. It drops them as Raft drops any uncommitted entry. If its store had flushed them, the store keeps them, and skips the entries that replace them. This one is reasoned, and not played.
- The terms are the same, and one side has restarted or taken a Raft snapshot since its last proposal left the log. Its fingerprint is then unknown, and the replicas can go on differing. This too is reasoned.

A stored fingerprint would close the third. The first two need lineage that outlives the log. One way: each node stores the furthest position that it has *sent* to each peer, so that a peer which remembers more proves a restore, and whether witnesses have verified its disk since.

**Cost.** Four more bytes in an append and in an acknowledgement, and a look at the last entry at each end. No checksum is computed, except of entries that arrive twice. Not timed.

**Test.** `TestAForkWithinOneTermIsFoundByContent` and `TestTheOfficeHearsOfAFork`.
