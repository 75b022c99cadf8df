# A restored store never saved another edit

**Found by** a model testing the tablet library.

**How it showed.** A store was put back from a backup, and closed between each edit and its sync. Every edit was parked, and so was every retry.

**Cause.** Only an edit of the current opening made a forked chain take a new writer. An older one was parked, and the chain kept the writer that the server would never accept again.

**Fix.** `Device.fork` also changes the writer once the last pending upload of the old one has been parked, with the same claim against an open copy. A store that 0.3.0 left stuck parks what it has queued once more, and then carries on.
A new writer would have let a call that follows its record into the chain be sent twice, so `Chain.SharedRequeued` parks those that were made before the change. That also ends `open-clone-doubles-moved-edit`.

**Cost.** Inherited calls that were not sealed yet are parked without asking the server.

**Test.** `TestRestoredStoreCarriesOnWhenEachEditIsSyncedInALaterOpening`.
