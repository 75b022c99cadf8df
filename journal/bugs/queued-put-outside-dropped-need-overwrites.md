# A put that 0.3.0 had queued in a table it no longer needed destroyed a record unseen

**Found by** a model testing the upgrade. The fix of `put-destroys-hidden-record` had missed it.

**How it showed.** A 0.3.0 tablet dropped a table from its needs, and before its next sync put a record whose id the hidden copy had. After the upgrade the put replaced that record, with no problem or conflict.

**Cause.** The conversion of the store took a record for hidden only if its table had a need that left it out.

**Fix.** A table with no need hides its records too (`wasHidden`).

**Cost.** An edit that was made before its table was dropped, with no sync until the upgrade, meets a needless conflict, and such a delete meets `changed`. The store does not say which came first.

**Not covered.** A need that was widened again before the upgrade leaves no trace, and an upload that has been sealed cannot change.

**Test.** `TestUnsentEditsOfFormat2InADroppedTableAreMended`. The tester's script with the real 0.3.0 passes.
