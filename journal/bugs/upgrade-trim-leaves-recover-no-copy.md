# A trim during an upgrade leaves `recover` no copy of a moved record

**Found by** the model that fixed [recover-loses-trimmed-move](recover-loses-trimmed-move.md), as what that left.

**How it shows.** An upgrade from 0.5.0 waits for a node that is down. Records move, the log is trimmed past the moves, and the other site is lost. `recover` names the records and refuses, unless given `--accept-lost-records`. A continuous backup has them.

**Cause.** Until every node is upgraded a trim keeps no copies, since a leader of 0.5.0 would never erase them.

**Fixed in 0.7.0,** beside which no node of 0.5.0 runs, so a trim always keeps the copies (`TestATrimKeepsAMovedRecordWhileAnUpgradeFrom050WaitsForANode`). For 0.6.0 nothing was built: holding the trim back would keep removed values, and fill the disks, for as long as that node is down, and a leader of 0.5.0 would trim all the same.
