# A large group was never split

**Found by** a model testing release 0.3.0.

**How it showed.** A group of records that compressed well gained 3 MB that did not, and stayed whole until its table's next write.

**Cause.** Its size was estimated by its last snapshot's ratio, and only a write brings another look.

**Fix.** If the last snapshot and the log since could together be an eighth past the limit, the look compacts the group to find out.

**Cost.** A compaction a few seconds early, for such a group.

**Test.** `TestAGroupThatStopsCompressingWellIsSplit`, which fails without the fix.
