# A freeze during a sign-in locks the only tab out

**Found by** an independent tester (a model).

**How it showed.** `setUser` and each later edit failed with `in_use`, though no other tab was open.

**Cause.** The tab took its own sign-in, whose answer it had missed, for another's. It also counted a call from the app's `resume` handler as one from before the freeze.

**Fix.** A sign-in that is already in force is made again. The library hears of a thaw before the app does.

**Cost.** None.

**Test.** `sdk/conformance/cases/browser/sign-in-races.jsonl`.
