# A stopped tab that is not the host hangs every sync

**Found by** an independent tester (a model).

**How it showed.** No sync ended while the tab that had opened last was stopped. If its `refreshToken` threw, each failed, though another tab's worked.

**Cause.** Only the latest tab was asked for a token, with no time limit.

**Fix.** After a failure, or five seconds, the next tab is asked too. It can renew the user's token but not change the user. While no user is known, no other tab is asked, since its user would become the author of the first one's edits.

**Cost.** A callback that takes over five seconds may run in two tabs at once.

**Test.** `sdk/conformance/cases/browser/other-tab-refreshes.jsonl`.
