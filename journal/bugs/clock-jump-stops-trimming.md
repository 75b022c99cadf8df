# A stamp in the future stopped a shard's trimming

**Found by** a model testing the core. After one write under a clock a year ahead, nothing later was trimmed by age.

**Cause.** The horizon stopped at the first entry that was not old enough.

**Fix.** Entries are stamped with [the time of a majority](clock-jump-doubles-write.md). The horizon also looks past stamps in the future, which mends logs that have some: such an entry goes with the first later one that is old enough. Once its date has come it counts as that old, so a stamp that was ahead by less than the retention delays trimming by as much.

**Cost.** The trimmed part of the history is read twice. Not measured.

**Test.** `TestAStampInTheFutureStopsNoTrim`.
