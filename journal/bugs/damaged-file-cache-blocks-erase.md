# A damaged file cache fails every sync, and an erasure

**Found by** a model testing the tablet library.

**How it showed.** One zeroed sector in `STORE-files` failed every sync and attach for good, and the tablet could not be erased.

**Cause.** Nothing repaired that database.

**Fix.** It is rebuilt as the store is. Bytes that have lost their row get it back by their hash. If the list of uploads is lost, every file is offered again. An unsent file that is lost is reported by each sync, and does not hold up an erasure.

**Cost.** After such damage, files may be offered that the cluster has.

**Test.** `TestDamageToAnyPageOfTheAttachments`. It fails on 0.3.0.
