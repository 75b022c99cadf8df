# A tablet whose every sync was cut short completed none while the log was trimmed

**Found by** the project's own manual, which admitted it.

**How it showed.** A tablet needed 360 kB in four groups, and its app was closed after each 200 kB. Between two syncs one record of each group changed, and the log was trimmed. None of ten syncs completed. Without the trims, the second did.

**Cause.** A group whose log is gone could be brought up to date only by a whole snapshot.

**Fix.** [Thinned snapshots](../thinned-snapshots.md). The second sync completes.

**Cost.** A sync that took snapshots ends with one small write for each of their tables. A thinned snapshot costs one or two requests, and two or three scans of its group on the server.

**Test.** `TestSyncsThatAreAllCutShortCompleteAcrossTrims`.
