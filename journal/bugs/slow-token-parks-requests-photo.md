# A photo for a PostgreSQL row was parked, though the callback had answered

**Found by** an independent tester (a model). No release had it on a tablet with one user.

**How it showed.** The app named nobody, its callback took 400 ms, and the copy 500 ms. The photo became `author_unknown`.

**Cause.** Such an `Attach` queues nothing until its copy ends. The answer came meanwhile, and found no edit to give its author.

**Fix.** The call holds on to the answer that is due. If that names nobody, it waits for any answer about later edits, whose author it would otherwise have got.

**Cost.** That wait.

**Test.** `TestAPhotoForARowGetsTheAuthorWhoIsNamedDuringItsCopy` and `TestAPhotoForARowDoesNotTakeTheAuthorOfALaterEdit`.
