# A stopped hosting tab holds up the others

**Found by** reasoning about the design. A model then reproduced it with SIGSTOP.

**How it showed.** Another tab's `apply` had no answer in 20 s.

**Cause.** The stopped worker keeps the store's lock and files. A lock can be stolen, but the files' handles cannot, so no other tab can host.

**Fix.** A refusal. A tab sends a call to another's worker only once that tab has answered a ping. After ten unanswered ones, its unsent calls fail with `in_use`, and so does `open`. Both the page and the worker answer, so a long query or a dialog is not taken for a stop.

**Rejected.** A timeout on calls that were sent. They would take effect when the tab woke.

**Cost.** One more round trip between tabs for each call, and none in the hosting tab.

**Test.** `sdk/conformance/cases/browser/stopped-host.jsonl`.

The calls that the host already had were [ended later](stopped-tab-keeps-calls-waiting.md).
