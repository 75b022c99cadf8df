# A node's restart made a download start again

**Found by** a model testing release 0.3.0.

**How it showed.** A tablet's download was cut, the node restarted, and the group was written and trimmed. The tablet fetched all 410 kB again.

**Cause.** The times of sending are in memory. A snapshot counted as sent at the restart only if it had been replaced before that.

**Fix.** So does any of over 64 KiB that this process has not built. The case also runs `trim 0s`, which since `trimmed-log-still-served` dropped every replaced snapshot. It now spares those after which values have only been added, since they hold nothing to hide. For the others the two promises cannot both be kept, and the one against leaks wins.

**Cost.** For ten minutes after a start, a node keeps the large snapshots that it replaces, as far as its disk has room.

**Test.** `TestASnapshotThatWasSentBeforeARestartOutlivesItsReplacement`, which fails without the fix, and `TestAPurgeSparesOnlyWhatHoldsNoRemovedValue`.
