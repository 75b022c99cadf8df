# A signed-out tab signs its user in again by a refresh

**Found by** an independent tester (a model).

**How it showed.** Cy's token expired while his tab was frozen. Ana's tab was asked for a new one, and his edits were then refused.

**Cause.** As in [the thawed tab](thawed-refreshing-tab-takes-next-users-edit.md).

**Fix.** The same. Tabs of the signed-in user are also asked first.

**Cost.** A sync in the old tab ends with `no_token`.

**Test.** `sdk/conformance/cases/browser/stale-tab-refreshes.jsonl`.
