# A move from a busier shard hid the writers of other records' conflicts

**Found by** a model testing release 0.3.0.

**How it showed.** `lost_writers` was empty for a value written two commits earlier.

**Cause.** The search was bounded by positions, and a move raises its target's position to its source's.

**Fix.** It steps over gaps, and counts only the stretches that hold entries.

**Cost.** One seek for each 512 positions.

**Test.** `TestWritersAreFoundAcrossAGapInThePositions`, which fails without the fix.
