# A 0.1.0 tablet's put or delete behind a move destroyed changes that it had not seen

**Found by** a model testing the fix of `old-tablet-overwrites-unseen`. Release 0.3.0 has it.

**How it showed.** Offline, a tablet moved one record out of a region, and then put and deleted others there, to which the office had added notes. After one sync the notes were gone, with no conflict.

**Cause.** The edits waited behind the move's delete. The sync's first request downloaded the notes, and the second sent the edits with the new cursors, which the server took for what the user had seen.

**Fix.** Cursors prove nothing for an edit that follows a departure in its request (see `old-tablet-hand-back-refused`). The device's own recent results still count. The checker takes the receipt's word for such an edit.

**Cost.** Such a put or delete applies, but meets `overwrote` even if nobody else has written: its request is the same either way. Only the cursors of the sync's first request could tell, and that may have gone to another node.

**Not covered.** An edit that a later request sends with no departure before it, as after a cut link, is the known issue `old-tablet-overwrites-unseen`. So is one whose leader changed between two uploads of its request.

**Test.** `TestAVersion1PutOrDeleteDestroysNothingUnseen`, "an edit behind a move". The tester's script with the real 0.1.0 passes.
