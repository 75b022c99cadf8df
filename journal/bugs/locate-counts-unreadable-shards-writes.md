# `locate` counted the commits of a shard where the token had no region

**Found by** a model testing this release's fixes.

**How it showed.** A record had passed through a region that the token could not read. The answer had that region's current position, as often as it was asked for.

**Cause.** Commit 30c1593 checked the token against the first and the last region alone.

**Fix.** The answer now says only whether the record is still in the region that was named, which the token must be able to read. The rest served [a change that was taken out](slow-attach-on-moved-record-fights-own-edits.md).

**Cost.** None.

**Test.** `TestARequestLocatesOnlyWhatItsTokenMayRead`. The answer has no field left that could hold a position.
