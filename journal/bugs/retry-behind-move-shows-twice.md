# A retry behind another user's move showed twice in mid-sync

**Found by** an independent tester (a model), in the last record of this release.

**How it shows.** Ana's add of 5 to 10 is refused. Ben moves the record on the same tablet, the office applies the listed add, and Ana retries it. In the middle of Ben's sync a read gives 20, and a cut makes that last. The server has 15.

**Cause.** Between the two tables of a move, reads show the record that the move has stored. That had lost the position of the row that it came from, so nothing could tell which adds it held. [`clone-misshows-calls`](clone-misshows-calls.md) had the same cause.

**Fix.** The move keeps that position, in the two columns in which an add keeps its own.

**Rejected.** Refusing a retry behind an unanswered move, which works today. Laying the add only on the value that its author saw: here the author saw the sum with it.

**Cost.** Two more values in a write that a pending move makes anyway.

**Tests.** The stories `retry-behind-move-shows-once` and `add-between-moves-shows-once`. The first holds the sync where the old script had to be lucky.
