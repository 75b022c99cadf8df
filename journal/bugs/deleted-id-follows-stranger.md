# A dead redirect led to a new record

**Found by** a model testing release 0.3.0.

**How it showed.** A record moved west and was deleted, and west used the id again. A create in east was sent on to west, and overwrote that record.

**Cause.** A redirect counted as alive if any record had its id at the trail's end.

**Fix.** A delete stores its position, as does the dropping of a dead redirect. The target of a move already keeps the arrival's position in its verdict. A trail ends where the first is later than the second. So redirects that are stored already need no migration. A two-step move notes its arrival when it ends.

**Cost.** One more small row for each deleted id, for good. Not timed. Deletes before the upgrade has ended have no position, so a trail that had already reached a stranger stays until that record is deleted. For the others see `edit-lands-on-stranger-after-delete-under-0.3.0`.

**Test.** `TestARedirectLeadsToItsOwnRecord`.
