# `SyncFirst` returned for places that were not needed

**Found by** a model testing the tablet library. It was a lead from reading the code.

**Cause.** It compared only region and type.

**Fix.** A need that names places must lie within the needs. One that names none still stands for whatever is needed of its table.

**Cost.** None.

**Test.** `TestSyncFirstRefusesPlacesThatAreNotNeeded`.
