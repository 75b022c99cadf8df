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

**Three remainders,** closed later. [The loss itself cannot be prevented](restored-machine-passes-as-current.md).

| Remainder | Fix |
|---|---|
| The leader's log had gone past the returning node's, which took a Raft snapshot in silence. Or the replica had been removed meanwhile, and was deleted | The *lineage*. A leader's first proposal, and its first after a member goes or comes, starts a run with a random id. When entries leave the log, each run keeps its id, its indexes and the checksums of its last eight proposals. A replica shows its commit to each new leader and to a present voter before it is deleted, and checks a snapshot's lineage |
| After a restart or a snapshot the fingerprint was unknown, and replicas went on differing | The lineage is stored, and travels with snapshots |
| The node had not stored the lost writes' commit, which an idle node put off for ever. Its log dropped them, and its store kept them | A commit is stored within 0.2 s. An entry that the store held at the start is never overwritten: with a proven log that is a fork, and otherwise the replica is rebuilt |

Runs end at a member's loss because a leader that is restored with its memory keeps its term. It does notice that the node with the lost writes is gone. The eight checksums cover what it proposes until then; on dead connections nothing commits, so that is little.
Rejected: a table of terms (blind to that leader); every entry's checksum while a member is away (hundreds of megabytes a day); what each node has sent to each peer (says nothing once the restored node is replaced, and nothing of which shards differ); an entry of its own for each run (a change of members stalls proposals for a round trip, just when a site is lost).

**The lineage is bounded,** and a commit that it had forgotten passed for a match. So the office was not told if the lost history reached past the 448 runs kept for an absent member, or after 64 runs once that member's replica had been replaced.
Now a replica whose data is about to be replaced or deleted counts as forked unless its commit is known. It is still rebuilt, since it is far more likely to be only behind, and a plain return must need no operator.

A false alarm makes the office read everything again, so two rules keep it rare:
- Runs are kept while any storage node of the cluster is away, and for a minute after, and not only while it is the shard's member. Otherwise five rolling restarts during a machine's repair would raise it.
- A disk that the handshake finds old raises none. Its node has been in touch since, and was compared then or had been emptied, which is as if it had never returned.

It remains for a second node that goes after 448 runs of the first one's absence, and stays away for 64 more. Never to forget would take 60 bytes for each run in every segment, which a flapping link makes 5 MB a day for each shard. No shorter summary can say of any past run whether it is an ancestor.

**What stays unseen** is a node that died before it had stored any lost write's commit: at most 0.8 s after the first. Its disk is then exactly that of a node whose leader crashed before a majority had the entry, which is an ordinary fault. Telling them apart takes a second round of replication before every acknowledgement.

**Cost.** Nine more bytes in an append and in an acknowledgement, and a look at the last entry at each end. No checksum is computed, except of entries that arrive twice. A quiet node has one more fsync after a write, which nothing waits for. A lineage takes up to 4 kB for each shard in each segment of the log, and 30 kB after a long absence. Not timed.

**Test.** `TestAForkWithinOneTermIsFoundByContent`, the tests in `internal/replication/replica/lineage_test.go`, and `TestTheOfficeHearsOfAFork`.
