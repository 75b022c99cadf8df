# The repair of a damaged log sends a withdrawn edit

**Found by** a model testing the fixes of the tablet's file.

**How it showed.** A delete that was withdrawn behind the damaged frame was queued again, and applied.

**Cause.** The repair takes the last state before the damage, and only added what came later.

**Fix.** An edit that the later state lacks is parked.

**Cost.** If the later state's table of edits is damaged too, nothing can be told, and the edit stays queued beside the problem that reports the damage.

**Test.** `TestDamagedLogBringsBackNoWithdrawnEdit`. It fails without the fix.
