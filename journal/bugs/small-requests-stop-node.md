# Small requests about large values stopped a node

**Found by** an independent tester (a model), in release 0.6.0: `crowd-of-moves-fills-disk`, `resolutions-fill-disk-past-reserve` and `resolving-large-conflicts-exhausts-memory`.

**How it showed.** 150 moves, or 100 resolutions, of 3.6 MB each went through the disk's reserve, and the node stopped. Resolutions took a node to over three times its memory.

The search for others found four. `refused apply` passed the reserve too. Patches that overwrote large values took twice the memory, and resolutions with `require_hash` five times. And a node that had filled a small disk could not start again.

**Cause.** Disk was checked once, before a request queued, and not at all for verdicts. Memory was charged by the request's size.

**Fix and cost.** See [charging a request for what it does](../charging.md).

**Tests.** `TestACrowdOfMovesStopsAtTheReserve`, `TestAtTheReserveOnlyVerdictsThatEditNothingPass`, `TestANodeThatHasFilledItsDiskStartsAgainWithEveryWrite` and `TestSmallRequestsAboutLargeConflictsStayWithinMemory` fail without the fix.
`TestANodeThatAFullDiskHasStoppedHasEveryWrite` passes either way: it shows that such a stop loses nothing.
