# `tablets review` took edits that were made after the restore

**Found by** an independent tester (a model).

**How it showed.** Ana was named for review, and edited offline after the release. That edit went to the office too.

**Cause.** It travelled in the request by which her tablet learned of the restore, and so counted as sent in the old epoch.

**Fix.** Only a receipt of the old epoch overrides a call's time.

**Cost.** A call whose reply was lost is dated by its tablet's clock, as an unsent one is.

**Test.** `TestATabletThatIsNamedForReviewSavesWhatItMakesBeforeItHearsOfTheRestore`.
