# A lone 0.1.0 tablet's sound move back was refused

**Found by** a model testing the fix of `old-tablet-overwrites-unseen`, which caused it. No release has it.

**How it showed.** Offline, a tablet moved a record out of the north, and then patched two jobs in the south and handed them back. The second stayed in the south, with the conflict `moved`.

**Cause.** Release 0.1.0 holds a region's queue at a move's delete, so the copies came in the sync's second request. That leaves out the tables that are done. The server took the missing cursors to mean that the tablet did not hold the south, and so could not have copied the job.

**Fix.** The leader marks the edits that follow a departure in their request (`NoteHeldBack`), and asks no cursors in the record's region of such a copy. A request can reach the leader in parts, so it remembers the departure by chain and `stored_through`, in up to 1 MiB.

**Cost.** A create that is queued behind a move can double a moved record that its token may read, as in 0.3.0. If a sync is cut between the departure's receipt and the copy's, the next lists all tables again.

**Test.** `TestAVersion1CreateDoesNotDoubleAMovedRecord`, "a move back behind another move". The tester's script with the real 0.1.0 passes.
