# After a restore, a call applied although its premise was refused in the region that it had followed its record to

**Found by** a model that played random stories on real stores.

**How it showed.** A conditional call followed its record south, and was saved. A restore put the record back in the north, and the call's author had lost the south. The call became the problem `moved`, and a later call in the north applied.

**Cause.** The failure aborted later calls in the south, and those bound for it. The later call was neither.

**Fix.** A call that is shut out is reported as one of its origin, and now aborts the later calls there too.

**Cost.** None.

**Test.** `TestCallInItsOriginFailsWithAPremiseThatIsShutOutAfterARestore`.
