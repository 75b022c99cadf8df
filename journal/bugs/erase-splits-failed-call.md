# An erased tablet handed in a failed call edit by edit

**Found by** a model testing the tablet library.

**How it showed.** The office's list had each edit of a failed call as an item of its own, so that half of the call could be applied.

**Cause.** `RequeueProblems` began a call for each problem.

**Fix.** It queues the failed edits of one call together, also one that the office has as a conflict. Only a call of an earlier format whose puts, kept whole, pass the limits of an upload is still divided.

A call that the server had listed already was then listed twice, and could be applied twice. Its outcomes now say `listed`, and the tablet leaves it out. That is safe only because the list no longer drops its oldest items.

**Tests.** `TestEraseHandsInWhatFailedBeforeTheOrder` and `TestAnEraseListsNoCallAgain` count the items.
