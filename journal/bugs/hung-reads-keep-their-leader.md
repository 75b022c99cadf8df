# A node whose reads hung kept its shards

**Found by** an independent tester (a model). Release 0.5.0 has it.

**How it showed.** One node's reads stopped returning, while its Raft log could still be written. The regions that it led took no write for 30 s, and `status` and `/readyz` found nothing wrong.

**Cause.** A disk was judged only by writes to the log, and by a trial write. A leader that waits for its store proposes nothing, so its log looked fast.

**Fix.** The store counts the operations on its files that are under way. A read that takes over a second, or a write or sync over four, counts from then on like a write of the log. So the node hands its shards over if its peers are faster, and has a fault after ten seconds more.

**Cost.** Two atomic additions for each read or write of the store, which is on a cold reconnect's path. Not timed.

**Later,** the same count took in reads of attachments and of old Raft entries, and all renames and deletions (`Store.WatchReads`). `TestRepairsGoOnWhileAHoldersDiskHangs` demands the fault for attachments.

**Test.** `TestANodeWhoseStoreHangsOnReadsLosesItsShardsAndIsNotReady`.
