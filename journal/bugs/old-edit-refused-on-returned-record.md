# An old tablet's edit was refused on a record that had returned

**Found by** an independent tester (a model). b0518aa7, [a fix](edit-without-position-reaches-stranger.md) of this release, caused it.

**How it showed.** An id had once been deleted in a region. A tablet of 0.5.0 edited today's record with that id, while the office moved it away and back. Each edit became a `deleted` conflict.

**Cause.** A call that was older than the last arrival was taken to be meant for an earlier holder, but a return brings no new holder.

**Fix.** A record that has left the region since the id's end keeps the time at which it first came.

**Cost.** Two lookups for a record that returns.

**Left,** as `old-edit-refused-after-rivals-move`. If the office has made the tablet's own move first, the edit behind that move looks like one for the earlier holder. Its values are in the conflict. Undoing b0518aa7 would end this, but would let such edits change another record, which is worse.

**Test.** `TestACallWithoutAPositionThatIsOlderThanADeleteReachesNoOtherRecord`, whose returns failed without the fix.
