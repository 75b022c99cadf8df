# A retried edit of version 1 reached the function as version 2's

**Found by** an independent tester (a model).

**How it showed.** The function refused version 1. The upgraded app retried the problem, whose field had been renamed since. The function ignored the old name, so the edit was lost and its problem gone.

**Cause.** A retry is a new request, and took the running app's version.

**Fix.** A request of nothing but unchanged retries keeps the version of the failed ones, which the store still has. If the app has changed or added an edit, it has written the request, which gets its version. Unchanged edits of several versions are refused in one `ResolveAll`, since a request has one version.

**Cost.** A function that still refuses the old version refuses such a retry again. The app then has to change the edit, or dismiss the problem and apply it anew.

**Test.** `TestAnUnchangedRetryKeepsTheVersionOfTheAppThatMadeIt`.
