# A stopped tab keeps the calls that it had

**Found by** a developer (a model).

**How it showed.** Another tab's query had no answer in 20 s.

**Cause.** [Only unsent calls were refused](suspended-tab-holds-up-others.md), since a write may take effect when the tab wakes. We took that for a reason to wait with all of them.

**Fix.** A tab goes on asking after the host while it has calls there. After ten unanswered pings a read fails with `in_use`, and a write with `unknown_outcome`, which is all that anybody can know then.

**Cost.** A ping each second while a call of another tab takes longer than that.

**Test.** `sdk/conformance/cases/browser/stopped-host.jsonl`.
