# A rehearsal's resync took the real database

**Found by** an independent tester (a model).

**How it showed.** After `restore --rehearsal`, the runbook's `postgres resync` made the real database's slot anew. The real connector stopped, and the drill's requests could have changed real rows.

**Cause.** Only the backup asked whether the cluster was a rehearsal.

**Fix.** On a rehearsal, `init`, `resync` and `remove` refuse a database whose slot serves another epoch, before they change anything. A dump or a base backup has no slot. A real database that has lost its slot looks like a copy, but its connector has stopped already.

**Cost.** One more request in those commands. A copy of the database's disk needs its slot dropped.

**Test.** `TestARehearsalTakesOnlyACopyOfTheDatabase`, which failed without the fix.
