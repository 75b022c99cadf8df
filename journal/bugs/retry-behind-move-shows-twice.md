# A retry behind another user's move shows twice in mid-sync

**Found by** an independent tester (a model), in the last record of this release. It is open. In 0.5.0 the add shows twice for as long as the retry waits.

**How it shows.** Ana's add of 5 to 10 is refused. Ben moves the record on the same tablet, the office applies the listed add, and Ana retries it. In the middle of Ben's sync a read gives 20, and a cut makes that last. The server has 15.

**Cause.** Not traced. It is probably the rest of [another bug](retry-shows-reviewed-add-twice.md), whose mark does not follow the move.

**No fix was tried,** since it was found after the last one.

**Test.** The open bug's script, which fails by chance, in about half of its runs.
