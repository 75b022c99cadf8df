# A crash at start counted as a reboot

**Found by** a model testing replication.

**How it showed.** With one node of three down, another died in its first log write after a start. It then waited for the node that was down, and nothing was served.

**Cause.** The log may be one batch ahead of the mark, but that was allowed only within one boot, and the first batch begins a new one.

**Fix.** The mark also proves a log whose last batch begins a boot right after the marked one. A start that finds the proof brings the mark up to date first, so repeated failures never leave it further behind.

**Cost.** One more write of the mark at each start.

**Test.** `TestStartsThatFailInTheirFirstBatchKeepTheMarksProof`, which fails without the fix.
