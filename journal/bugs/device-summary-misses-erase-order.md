# A device's summary misses an order to erase

**Found by** a model testing the console in a browser.

**How it showed.** "It may be offline", for a device that was ordered erased.

**Cause.** The history told only of a revocation.

**Fix.** It tells of the order too, on the page and in `device show`.

**Cost.** None.

**Test.** `TestTheConsoleTellsTheTruth`, in a browser. It fails on 0.3.0.

**Not possible.** The cluster keeps no list of a device's users, so after a restart it cannot say that the user is revoked. The summary names that among the causes.
