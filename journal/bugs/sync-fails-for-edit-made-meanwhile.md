# `Sync` failed for an edit that was made while it ran

**Found by** an independent tester (a model). 0.5.0 has it.

**How it showed.** The app named nobody, and its callback took a second. An edit during a sync ended that with `ErrEditsWait`, on a tablet with one user.

**Cause.** The sync counted every edit without an author, and promises only those from before it.

**Fix.** It heeds only an answer that was due as it began.

**Cost.** None.

**Test.** `TestSyncDoesNotFailForAnEditThatIsNewerThanIt`.
