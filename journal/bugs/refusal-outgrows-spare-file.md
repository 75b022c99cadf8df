# A large call's refusal does not fit a full disk

**Found by** reading, for [room on a full disk](../room-on-a-full-disk.md), and then shown by a developer (a model). It is narrowed, and still open.

**How it showed.** A large call waits, something else fills the disk, and the server refuses the call. Each sync then failed with `ErrDiskFull`, and the call stayed unsaved. Nothing was lost.
We had guessed that it takes 6 MiB. In a small store 500 KiB did it, and so did twenty calls of 300 KiB.

**Cause.** The spare file was at most as large as the store, on the belief that a transaction rewrites at most the file. A refusal also grows it: the values go into the problem, its outcome and its draft.
And the spare file was sized before an edit, so it did not yet allow for the last one.

**Fix.** The spare file is also six times the edits that have no receipt, and grows straight after a large one. That part is given up first when the disk gets short, and when the edits are answered. No edit is refused sooner than before.
Calls of 0.5 to 14 MiB were tried.

**Rejected.** To keep a failed edit's values where they are would change the store's format.

**Cost.** Up to 96 MiB of the disk while large edits wait, written once as zeros. An opening and the end of a sync add up the queue's sizes.

**What is left.** The spare file stays within 96 MiB and a 32nd of the disk, and that part of it is not kept on a disk that has less than twice as much free.

**Tests.** `TestLargeCallsAreRefusedOnAFullDisk`, `TestTheRoomForRefusalsIsGivenBackAfterTheSync`.
