# An unseen user's edits go out as the only user's

**Found by** the fix of `closed-edit-gets-next-user`.

**How it showed.** The app named no user and stayed open. Its callback never answered for Ben, and the feed gave his edit to Ana.

**Cause.** [The last fix](closed-edit-gets-next-user.md) parked such edits only if the app had closed since.

**Fix.** They always become `author_unknown`. To the library, the history is that of an only user whose callback has failed once, so it cannot tell.

**Tried and undone.** We parked the edits that 0.5.0 had queued too, and `TestQueueOf050GoesOnFromEveryState` failed, rightly. That release's manual gives such an edit to the only user, and apps relied on it when they took the edit. The upgrade would have turned the offline work of each such app into problems. So those edits keep the author that 0.5.0 would have given them, as the changelog says. A failure behind HAProxy was blamed on the same change, but had [another cause](busy-sync-misses-author.md).

**Cost.** An app that names nobody finds a problem for each edit that it made while its callback failed, or that a `Suspend` cut off from its answer. A `ResolveAll` for each call sends them, and naming the user avoids them.

**Test.** `TestEditsWithoutAnAuthorAreNotTheOnlyUsers`. It and `TestLiveListsAnEditOnceTheTokenCallbackWorksAgain` replace two tests that held the old rule.
