# A node's restart made a download start again

**Found by** a model testing release 0.3.0.

**How it showed.** A tablet's download was cut, the node restarted, and the group was written and trimmed. The tablet fetched all 410 kB again.

**Cause.** The times of sending are in memory. A snapshot counted as sent at the restart only if it had been replaced before that.

**Fix.** So does any of over 64 KiB that this process has not built.

**Cost.** For ten minutes after a start, a node keeps the large snapshots that it replaces, as far as its disk has room. `trim 0s` still drops them.

**Test.** `TestASnapshotThatWasSentBeforeARestartOutlivesItsReplacement`, which fails without the fix.
