# An edit that waits for the next host gets a later user

**Found by** an independent tester (a model).

**How it showed.** While the hosting tab closed, one tab edited as Ana, and then another signed Cy in. The edit was his.

**Cause.** The new host takes waiting calls in the order in which tabs join, and a call did not say whose it was.

**Fix.** An edit carries its time and its tab's user. The host refuses it if another has signed in since.

**Cost.** Such an edit fails with `in_use`.

**Test.** `sdk/conformance/cases/browser/sign-in-races.jsonl`.
