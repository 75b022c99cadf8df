# A new tab undoes a frozen tab's `setMetered`

**Found by** an independent tester (a model).

**How it showed.** 3 MB went up on a metered link.

**Cause.** As in [the passing tab](passing-tab-signs-out-frozen-user.md).

**Fix.** The setting is kept while any tab has the store open.

**Cost.** None.

**Test.** `sdk/conformance/cases/browser/passing-frozen-tab.jsonl`.
