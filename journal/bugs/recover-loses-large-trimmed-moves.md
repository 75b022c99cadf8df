# `recover` loses moved records beyond the 8 MiB that a trim keeps

**Found by** the model that fixed [recover-loses-trimmed-move](recover-loses-trimmed-move.md), by reading.

**How it showed.** 32 records of 900 kB left one region while a node was down, and the log was trimmed. After `recover --accept-lost-records`, four were in no region. Small records all stay.

**Cause.** The copies were one row, so they had a bound.

**Fix.** Each has a row of its own. A trim reads, renews and commits them about 1 MiB at a time, so its memory stays bounded. A version number keeps two trims from replacing each other's later copies.

**Cost.** While a replica is behind, a record whose move has been trimmed takes room in each region that it has left, until the first sweep after the repair.

**Test.** `TestATrimKeepsAnyAmountOfMovedRecordsThatAReplicaLacks`. It fails with the bound of 8 MiB put back.
