# A quiet group's sync carried every model in between

**Found by** a model testing the tablet library. A 13 kB group took 2.0 MB, and at the extreme the frame was refused.

**Cause.** The planner sent every model from the log's oldest to its newest, and counted none.

**Fix.** It sends those that the blocks use. If the old ones among them are over 8 KiB and outweigh the log, it codes the log as zstd when that is fewer bytes. `estimated_bytes` still leaves models out.

**Cost.** One more look at a log's first and last blocks, and a binary search for each further model. Not timed.

**Test.** `TestAQuietGroupBringsOnlyTheModelsThatItUses`.
