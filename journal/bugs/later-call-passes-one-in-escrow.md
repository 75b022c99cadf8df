# A tablet's later call passed its call in escrow

**Found by** an independent tester (a model), as a lead.

**How it showed.** Ana set a status and lost the table. Ben, on the same tablet, then deleted the order and put it anew. After a restore his calls applied, hers was listed, and its review overwrote his record. Her own later patch was undone likewise. Conflicts kept the values.

**Cause.** Only a create, a move or a condition in escrow took its record's later calls along to the office.

**Fix.** Every call in escrow does, so they are reviewed in their order.

**Rejected.** Demanding `--force` for the earlier call, which leaves the office no way to the right outcome. Letting calls to other fields pass: the store cannot read what is in escrow.

**Cost.** Those later calls wait for the office, and are problems on the tablet.

**Tests.** `TestNoLaterCallOfItsTabletPassesOneInEscrow`, `TestACallIsReviewedAfterOneThatAnAbsentUserStillHasInEscrow`.
