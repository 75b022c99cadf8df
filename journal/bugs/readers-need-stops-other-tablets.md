# One reader's need stopped other tablets' syncs

**Found by** a model testing the tablet library. A read-only token asked a few times for the keys from the byte 0xff on. The server cut the table there, and other tablets then failed every sync of it.

**Cause.** Any edge of a need could become a boundary. The tablet's store writes 0xff for "no upper bound", so it loaded the group before that boundary as one without an end, which overlapped the next.

**Fix.** The cost model offers no cut that starts with 0xff. A leader removes such boundaries from each table when it first hears of a sync of it, whatever is pinned or frozen, which lets tablets of 0.3.0 carry on.
The store now notes a range that really ends at 0xff, and tells it in older files from the group that follows.

**Cost.** A leader lists a table's groups once after it has taken over, for at most 64 tables of a shard each second. Not measured.

**Tests.** `TestANeedAboveAllKeysCausesNoCutThere`, `TestABoundaryAboveAllKeysGoesAtTheNextSync` and `TestAGroupThatEndsAboveAllKeysKeepsItsRange`.
