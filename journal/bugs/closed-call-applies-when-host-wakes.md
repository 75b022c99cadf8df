# A write fails as closed, and applies when the host wakes

**Found by** an independent tester (a model).

**How it showed.** A tab gave up on a stopped host and closed its tablet. Its `apply` failed with `closed`, and later took effect. Made again, its add counted twice.

**Cause.** [The refusal of unsent calls](suspended-tab-holds-up-others.md) answered `close`, which failed every open call.

**Fix.** [Such a write ends first](stopped-tab-keeps-calls-waiting.md), as `unknown_outcome`.

**Cost.** None.

**Test.** `sdk/conformance/cases/browser/stopped-host.jsonl`.
