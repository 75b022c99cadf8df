# After a restore, an edit that had followed its record under 0.3.0 failed as `deleted`

**Found by** a model that played random stories on real stores, across an upgrade of the library.

**How it showed.** A conditional call followed its record south under 0.3.0, and was saved. The library was upgraded, and a restore put the record back in the north. The call became the problem `deleted` in the south, though its record was alive. A later call in the north applied, where it should have stood or fallen with the first.

**Cause.** The server sends an edit back to its origin only if the edit names the redirect that it has followed. Release 0.3.0 named none, and the conversion of the store added none.

**Fix.** The conversion adds one, from the origin that format 2 kept. The redirect's position is unknown, so only an end of the id since its last arrival counts against it.

**Cost.** If such an edit is unsent at the upgrade, and a copy of the store has sent it under 0.3.0, the two uploads differ. It is then parked where it would have got the copy's receipt. A move that 0.3.0 sent after a rival's is left as it is.

**Tests.** `TestCallThatFollowedItsRecordBeforeTheUpgradeFindsItAfterARestore`, `TestDependentFailsWithACallThatFollowedItsRecordBeforeTheUpgrade`.

**Two more stories** of the same report, with a move as the premise, no longer fail: see [dependent-applied-after-failed-move-restore](dependent-applied-after-failed-move-restore.md).
