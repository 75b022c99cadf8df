# A large call's refusal did not fit a full disk

**Found by** reading, for [room on a full disk](../room-on-a-full-disk.md), and then shown by a developer (a model).

**How it showed.** A large call waits, something else fills the disk, and the server refuses the call. Each sync then failed with `ErrDiskFull`, and the call stayed unsaved. Nothing was lost.
We had guessed that it takes 6 MiB. In a small store 500 KiB did it, and so did twenty calls of 300 KiB.

**Cause.** The spare file was at most as large as the store, on the belief that a transaction rewrites at most the file. A refusal also grows it: the values go into the problem, its outcome and its draft.
And the spare file was sized before an edit, so it did not yet allow for the last one.

**Fix.** The spare file also holds five times the edits that have no receipt, and three times the largest call. An edit is refused with `ErrDiskFull` unless the disk has that room. Only a transaction that may store a refusal borrows that part.

We measured the peaks. A forbidden put takes its size once, and a patch of a record that has left the token's scopes five times. Such calls keep three copies each, and five if they are of one record, since each then has two drafts. The end of the sync also rewrote all of them in one transaction, to date them, and now takes one at a time.

| Rejected | Why |
|---|---|
| Keeping the room only where there is plenty, up to 96 MiB or a 32nd of the disk | 0.6.0 did this, so that no edit was refused sooner. A call of 1 MiB then still stopped the uploads on a disk of 32 MiB |
| Six times the first 16 MiB, and three times the rest | Too little for calls of one record, and two browser stores with 7.5 MB of edits each took 65 MB more |
| Leaving a failed edit's values where they are | It would change the store's format |

**Cost.** Waiting edits take six to nine times their size of the disk, until the sync that answers them ends. A disk of 32 MiB takes four calls of 1 MiB, or 17 of 300 KiB.

**Left.** A browser keeps three copies in place of five, and only while its quota has 3 MiB more. If the app itself fills the rest, it may have to free some.

**Tests.** `TestLargeCallsAreRefusedOnAFullDisk`, `TestEveryEditThatADiskTakesHasRoomForItsRefusal` and `TestTheRoomForRefusalsIsGivenBackAfterTheSync`.
