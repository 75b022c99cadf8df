# A 0.1.0 tablet's put or delete conflicted with its own finished move

**Found by** a model testing the upgrade. The fixes of `old-tablet-overwrites-unseen` and `two-step-move-vanishes-from-mirror` caused it together. No release has it.

**How it showed.** A lone tablet moved a record, synced, and then put or deleted it. It met `overwrote`, with its own values as lost.

**Cause.** The move's second step logs the record again in the target, after the sync has downloaded that table. The server took any update after the tablet's cursor for a change that it had not seen.

**Fix.** `Shard.Unchanged` passes over a put that leaves the record as it was in the version before. A rival's change that was undone later still counts.

**Cost.** One more read of the record, if the log after a version 1 client's cursor has a put of it. Not timed. The conflict remains if the record's earlier version has been trimmed.

**Test.** `TestAVersion1PutOrDeleteDestroysNothingUnseen`, "after its own move". The tester's script with the real 0.1.0 passes.
