# A tab that gives no token signs a frozen tab's user out

**Found by** an independent tester (a model).

**How it showed.** Offline, a second tab opened and closed while Ana's was frozen. Her edits then failed with `in_use`.

**Cause.** A host knew only of the tabs that were awake, and took the new one for the only one.

**Fix.** Each tab holds a lock for as long as it has the store open, also while it is frozen. A new tab beside such a one leaves the register as it is until it has said who it is for, or has edited.

**Cost.** One lock for each tab.

**Test.** `sdk/conformance/cases/browser/passing-frozen-tab.jsonl`.
