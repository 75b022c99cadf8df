# A shared tablet that was put back from a backup showed a waiting add twice

**Found by** a model checking the record of requests.

**How it showed.** Ana's add of 5 waited behind Ben's patch, and the need was dropped. The store was backed up, both synced, and the backup was put back. Once the record was needed again it showed 20 hours, not 15, until Ben synced.

**Cause.** When a record arrives that showed nothing, the user's own unsent add is laid over it, since the same sync sends that add and gets its receipt. An add that waits for another user is not sent.

**Fix.** An add behind another user's unanswered edit of its record is treated as [an absent user's](absent-users-add-shows-twice.md) when the record arrives: it is left out until an inquiry finds that no other copy of the store has sent it (`sqlstore/doubt.go`).

**Since replaced.** That missed an add which waited by way of a second record. Now [every download says how far the writers have got](overlay-guessed-what-a-download-held.md) (`TestAnAddThatWaitsByWayOfAnotherRecordShowsOnceWhenItsRecordReturns`).

**Cost.** One more request in that sync. If a copy has gone on with the user's chain but has not sent the add, the record shows without it until it is saved.

**Test.** `TestAnAddThatWaitsForAnotherUserShowsOnceWhenItsRecordReturns`, which fails without the fix.
