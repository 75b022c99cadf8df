# After a restore, an add showed twice on a record that was moved

**Found by** a model that recorded requests and answers under faults.

**How it showed.** An add that was offered again followed its record to another region. Until that region's download ended, 10 + 5 showed as 20.

**Cause.** The tablet's copy of that region was of the earlier epoch, and held the add. A base was pinned only under the edit's old name.

**Fix.** An edit that has vacated an upload pins its record in the target before it follows, if the copy there is of an earlier epoch (`pinFollower`).

**Cost.** One look-up for each edit that follows its record. A patch that follows so still lies over later values of the earlier epoch until the download ends, as any pending patch does.

**Test.** `TestAddThatFollowsItsRecordAfterARestoreShowsOnce` cuts the reply after the receipt. It fails without the fix.
