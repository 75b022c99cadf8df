# A node can be removed with the last copy of a file that it cannot read

**Found by** a model reading this round's fixes of attachments.

**How it showed.** A node's disk failed to read a file's only copy. The node counted as drained, although the copy is kept in case the disk recovers.

**Cause.** Asked whether it had a sound copy, the node said no, as one without any does.

**Fix.** The answer also says that there is an unreadable copy, and the file then counts as stranded on that node. Sending the file again still replaces it.

**Cost.** One more field between nodes, which 0.3.0 leaves out. Until the file is read, sent again or abandoned, the cluster is not settled, and its shard is checked every five seconds.

**Test.** `TestDrainingWaitsForAnOnlyCopyThatCannotBeRead`.
