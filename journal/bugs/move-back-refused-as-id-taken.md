# The library refused a move because of the record itself

**Found by** a model testing release 0.3.0. The checker excused it.

**How it showed.** After a sync that dropped once, a tablet showed a moved record in both regions, and refused to move it back with `id_taken`.

**Cause.** It took any row with the id in the target for another record.

**Fix.** It queues the move, shows the moving record in the target, and leaves the decision to the server. The checker's excuse is gone.

**Cost.** A real clash shows as a problem after the next sync, and until then the moving record hides the other on that tablet.

**Test.** `TestOnlyTheServerSaysThatAnIDIsTaken`.
