# A clone applied an edit that depended on a parked move

**Found by** a model that played random stories on real stores.

**How it showed.** Two copies of a store had queued a move and a patch in its target. On one both failed. The other parked the move, and sent the patch, which applied since the office had brought the record there meanwhile.

**Cause.** The dependents of a parked call were sought only in its own region.

**Fix.** For a move they are sought in its target too.

**Cost.** None.

**Test.** `TestCloneParksAnEditInTheTargetOfAParkedMove`.
