# A claim to a download read removed values after `trim AGE`

**Found by** a model, as what [the fix for `trim 0s`](trimmed-log-still-served.md) had left.

**How it showed.** A value was written, removed, and trimmed by age or up to a moment. For ten minutes a new token got it by claiming to have staged the group's replaced snapshot.

**Cause.** Only `trim 0s` ordered the replicas to drop such snapshots and their log.

**Fix.** Every `grouplog trim` orders it, once all nodes have been upgraded. A replica now judges only the log that is trimmed, so a download goes on if the removals are later than the horizon. The policy's trims still leave downloads alone: nobody waits for them, and P9 gives them a day.

**Cost.** A trim by hand starts a group's download again if the trimmed log after its snapshot removes a value.

**Test.** `TestATrimByAgeOrMomentKeepsNoRemovedValueForDownloads`, which fails without the fix.
