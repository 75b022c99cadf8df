# In a binding, `close` could not receive the token that it waited for

**Found by** an independent tester (a model). 0.5.0 lost the answer too, but gave the edit to a store's only user.

**How it showed.** An app with only a slow `refreshToken` opened, edited and closed. The edit became `author_unknown`.

**Cause.** `close` deleted the tablet's handle before it waited two seconds for the answer, which comes through that handle. In a browser the host had by then let the tab go.

**Fix.** The handle takes that one call until the store is closed. The host waits as long before a tab leaves.

**Cost.** None. A tab that freezes or dies first gives no answer, and its edit is parked, as the manual says.

**Test.** `TestCloseTakesTheTokenThatAnEditWaitsFor` and `sdk/conformance/cases/browser/close-awaits-token.jsonl`.
