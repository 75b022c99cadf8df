# The last user's tab thaws first, and takes the next user's edits

**Found by** an independent tester (a model).

**How it showed.** Two tabs had only `refreshToken`. After both were frozen and Ana's thawed first, Cy's edit was hers, and his tab downloaded her table.

**Cause.** The register knew who had signed in last, but any tab's refresh could replace that user. Nothing remembered whose a tab with only `refreshToken` was.

**Fix.** A tab carries whom its refresh gave last. Once another user has signed in, a refresh that brings that one back is refused, as is another user from a tab that was opened earlier and never asked. Such a tab is asked again before it edits or syncs, so one whose callback follows a shared cookie goes on as the new user.

**Cost.** A user who comes back to her old tab must reload it, or call `setToken`.

**Test.** `sdk/conformance/cases/browser/stale-tab-refreshes.jsonl`.
