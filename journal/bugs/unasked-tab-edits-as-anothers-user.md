# A tab edits as the user whom another tab's refresh gives

**Found by** a new seeded test, in two of its first four seeds.

**How it showed.** A tab with only `refreshToken` was refused beside Ana's, and frozen. A third user signed in. When it thawed, its edit went out as his.

**Cause.** While nobody was known to be signed in, the latest tab was asked, whichever had edited. Its answer also counted for every tab that had not been asked.

**Fix.** Only the tab that is asked may edit in that state. One that has given no token when a user signs in is asked before it edits.

**Cost.** While a new tab had yet to give a token, the older ones' edits failed with `in_use`. They now [wait for it to be asked](second-tab-offline-parks-first-tabs-edits.md).

**Test.** `TestNoTabEditsAsAnothersUser`, and `sdk/conformance/cases/browser/stale-tab-refreshes.jsonl`.
