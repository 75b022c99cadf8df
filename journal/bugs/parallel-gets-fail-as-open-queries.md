# Many gets at once failed with "256 queries are open"

**Found by** a model testing the other languages.

**How it showed.** `Promise.all` over 2,000 gets rejected 10 to 50% of them, though a `get` has no rows that the app could close. A watch or a prefetch that met the limit would have ended too.

**Cause.** The store refused a query as soon as all its connections were taken, also by queries that were about to end.

**Fix.** In the store, so for Go and every binding: a query past the limit waits for a place, until its context ends or the store closes. It gets the old error only if no open query has been worked on for two seconds, which is what rows that the app has left open look like.
A semaphore around gets and first pages was not built: it would miss results of several pages, and Go's callers.

**Cost.** The error for leaked rows comes two seconds later. Each row costs two atomic additions, which were not timed.

**Tests.** `TestQueriesPastTheLimitWaitWhileOthersAreRead` and `TestAWaitingQueryEndsWithItsContextOrItsStore` in `sqlstore`; "more gets at once than queries may be open are all answered" in Kotlin.
