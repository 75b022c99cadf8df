# A file that had just been acknowledged was collected

**Found by** a model testing attachments and the bindings in release 0.3.0.

**How it showed.** A repeated upload was told `stored` without its bytes, and the file went at its first upload's age.

**Cause.** That answer did not touch the catalog.

**Fix.** It records an upload, as sending the bytes would.

**Cost.** One commit for each such answer.

**Tests.** The end of `TestSavingOrMovingAPlantedHashDoesNotUnlockIt`, which needs the same renewal. A test of the grace itself would depend on the machine's speed.
