# A call still followed a parked one that it depended on

**Found by** the model that fixed [clone-applies-call-after-failed-premise](clone-applies-call-after-failed-premise.md), as what that fix left.

**How it showed.** Ana's conditional call was parked, and the link broke before the store's claim was answered. Ben synced first. His add applied, though a copy of the open store had seen it aborted.

**Cause.** Nothing held such a call until the claim's answer, and it was found only through a problem, which the app may dismiss.

**Fix.** Parking notes the newer calls that depend on the parked one (`sqlstore/park.go`). They wait while a claim is unanswered or may still come, and are parked if it is refused. The store remembers a refused claim, for a premise that is parked after it.

**Cost.** Ben's call waits until Ana syncs again, as it did before hers was parked.

**Test.** `TestACallThatDependsOnAParkedOneWaitsForTheClaim`. With a copy of a closed store, the call still applies.
