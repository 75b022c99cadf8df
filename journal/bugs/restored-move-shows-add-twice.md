# After a restore, a shared tablet showed an add twice on a record that it had moved

**Found by** a model testing backup and restore.

**How it showed.** Ana's move was saved, and she added 8 hours in the new region. After a restore Ben saw 16.

**Cause.** A lost move's arrival was made from what the target showed, later edits included. Those were then laid over it again.

**Fix.** The arrival is made from the target's [pinned base](restored-shared-tablet-shows-old-values.md), which has no pending edit. The saved adds and appends that came after the move are undone in it, since they will be laid over it too.

**Rejected.** Keeping each arrival's body for as long as its upload is retained. A tablet would hold records of regions that it does not need or may no longer read, and the stores of 0.3.0 have no such rows.

**Cost.** None outside a restore.

**Test.** `TestALoneTabletsViewOutlastsEveryRestore`.
