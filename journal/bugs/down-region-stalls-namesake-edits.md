# An unavailable region held up edits to a healthy region's record with the same id

**Found by** a model testing the fix of [calls-on-both-rows-reverse](calls-on-both-rows-reverse.md), which caused it.

**How it showed.** Two regions each have their own record 17. A tablet edits both, and the first one's shard has no leader. The second edit was not sent until that shard was back. Nothing was lost.

**Cause.** Only the earlier call's region was asked whether its record was still there. Without an answer the two rows might be one record.

**Fix.** [The later call's leader checks](../moved-calls.md#order) whether its record has ever arrived by a move, which takes no other region. A record that has arrived so still waits, since it may be the same.

**Test.** `TestAnUnavailableRegionHoldsUpNoNamesakeElsewhere`.
