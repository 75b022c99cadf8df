# A waiting edit shows nowhere once a restore has undone its record's move

**Found by** an independent tester (a model).

**How it shows.** The office moves an order south, and Ben adds hours there. A restore undoes the move, and nobody repeats it. After another user's sync the order shows in the north without the add, which then meets `deleted`.

**Cause.** The restored cluster has no trail between the two regions.

**Fix.** Nothing tells the north's record from [another with its id](../record-identity.md), so the sync that shows it has the add [parked](../park-after-restore.md). The office gets it when Ben syncs.

**Test.** `TestAbsentUsersEditIsParkedOnceItsRecordShowsElsewhereWithoutIt`.
