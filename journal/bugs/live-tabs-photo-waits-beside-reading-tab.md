# Beside a tab without a token, a live tab's photo is not sent

**Found by** an independent tester (a model). Only 0.6.0 has it.

**How it showed.** An app had only `refreshToken`. The second tab's failed, and it read after each change. The first tab's records went up under `live`, but its photo waited until a `sync`, which a read could fail too.

**Cause.** The opening of such a tab, and [each of its calls](second-tab-offline-parks-first-tabs-edits.md), took the token from the library, so that the tab was asked before it read. Only another tab's new call gave that back, and a running upload makes none.

**Fix.** While a tab of the signed-in user is open, the library's own request for a token has the new tab asked, as an edit does, and then gets the user's back. From then on the host asks that tab before its reads, and the library keeps its token. An answer that comes after the read has gone ahead still signs its user in.

| Rejected | Why |
|---|---|
| Not asking for its reads | A new user who has since got a token would go on reading as the last |
| Giving the token back after each failure | A tab whose `refreshToken` hangs, and that reads often, would still hold it nearly all the time |

**Cost.** Each read of a tab whose `refreshToken` hangs waits 250 ms.

**Test.** `sdk/conformance/cases/browser/reading-tab.jsonl`.
