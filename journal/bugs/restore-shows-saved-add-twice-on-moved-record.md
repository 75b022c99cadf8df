# After a restore, an add showed twice on a record that had moved

**Found by** an independent tester (a model).

**How it showed.** An add applies and loses its reply, the office moves its record, and a cut sync brings only the new region. After a restore and another cut sync, that row showed 10 for 5. The server was right.

**Cause.** As an epoch ends, an edit is marked as held only if the row that it lies on holds it. This one lay on the old region's row, or had no receipt yet. Once that row had gone it was laid on the other, whose position is of another epoch than its new receipt.

**Fix.** An add that had been sent before the restore, and has had a receipt then or since, may be in a row of that time in another region. So it is laid there as any add in doubt is: only on the value that its author saw, or on a list without its item.

**Tried.** Marking it as held if either row had it. That took it off the old row, and missed an add that had no receipt. Doubting every sent add hid one that had only met the restored cluster (seed 9205732).

**Cost.** One query for such an add. If it had not applied, and others have changed the number, it does not show until the restored table has come.

**Narrowed since.** That cost showed half of a call (`restore-hides-add-of-moved-record`). A download asks whether the adds without a receipt have applied, so one is now doubted only if that had found it applied or could not tell. The story is `call-shows-whole-on-moved-record-after-restore`.

**Tests.** The stories `add-shows-once-on-moved-record-after-restore` and `add-sent-to-restored-cluster-stays-in-view`.
