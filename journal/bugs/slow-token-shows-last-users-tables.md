# With a slow token, the next user reads as the last

**Found by** an independent tester (a model).

**How it showed.** An app had only `refreshToken`, which took 400 ms. Cy's first read showed Ana's salaries.

**Cause.** [A read](shared-tablet-users-read-one-copy.md) waited only 250 ms for the token, unless the app had named a stranger.

**Fix.** If the app names nobody, it waits two seconds.

**Cost.** Each read of such an app in Go takes as long as its callback. In a binding only the first does.

**Test.** `TestAReadWaitsForTheSlowTokenOfAnAppThatNamesNobody`.

**Left.** A slower token counts as [none](user-without-token-reads-whole-copy.md).
