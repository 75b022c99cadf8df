# A later call passed one whose review had been put off

**Found by** an independent tester (a model), in [the fix for the order of reviews](restore-lists-edit-ahead-of-its-create.md).

**How it showed.** Of four statuses, the third waited for the second, and the fourth applied before it.

**Cause.** A call waited only for those that were unlisted when it came.

**Fix.** It also waits for its device's earlier items on its records that have been put off, unless it is forced. That costs nothing.

**Test.** `TestACallIsReviewedAfterAnEarlierOneThatHasToWait`.
