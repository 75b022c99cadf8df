# After a restore, a shared tablet listed an edit ahead of its create

**Found by** an independent tester (a model).

**How it showed.** Ben synced before Ana, so his add was listed again before her create. The review gave it to another record with that id.

**Cause.** `HandIns` passes over other users' calls, and `checkCreates` reads only earlier items. Two patches of one field changed places in the same way, and so could a large call and a small one.

**Fix.** A hand-in names the earlier calls to its records that it may overtake. Its review is refused until those have been applied or dismissed. If one has not come, `--force` goes ahead.

**Cost.** 8 bytes and a lookup for each call that is named, up to 64.

**Rejected.** Holding Ben's call back. Ana may never return, and the office would never see his values.

**Test.** `TestACallThatIsListedAheadOfAnotherUsersIsReviewedAfterIt`.
