# One unreadable sector on a leader blocked writes

**Found by** a model testing disk faults.

**How it showed.** A table file gave EIO on a leader. Writes that needed it were refused for as long as they were tried, and `status` showed nothing.

**Cause.** The database reports bad checksums to the store, but returns a failed read to its caller, which took it for a passing error.

**Fix.** The database's file system stops the node when a table cannot be opened or read, as for a segment. Another node then leads.

**Cost.** A read error that would have passed now needs a restart.

**Test.** `TestAnUnreadableTableStopsTheNode`, which fails without the fix.
