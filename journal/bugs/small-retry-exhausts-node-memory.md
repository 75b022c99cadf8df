# A request of 26 kB exhausted a node's memory

**Found by** a model testing the front of a node. It repeated, 400 times, an upload whose conflict held 3.9 MB. A node of 512 MiB reached 1,954 MiB.

**Cause.** Each repeat read its conflict anew, and added nothing to the batch, so nothing ended the call. No budget counted receipts. Behind a proxy they were also kept until the request's end.

**Fix.** A repeat's receipt counts towards `Batch.Full`, so a call ends after about 8 MiB. The node that sends receipts, to a sync or to the JSON interface, reserves them while they wait for the link.
Without room it drops them and answers `unavailable`; an upload that has no number gets its receipt without the values. Receipts that wait behind a proxy are charged as the request's body, and after 8 MiB the later uploads are refused.

A receipt's size is known only once the leader has read it, so this is charged just after it is allocated. The batch's limit bounds that moment.

**Cost.** Receipts with outcomes are measured once more; not timed. The case now peaks at 253 MiB.

**At ten times the size,** in one run on a busy machine, 4,000 repeats all got their receipts, and the node peaked at 215 MiB. The case allows 640.

**Tests.** `TestOneCallAnswersOnlyAFewRepeatsWithLargeConflicts` and `TestRepeatsOfALargeConflictStayWithinMemory` (10,706 MiB before).
