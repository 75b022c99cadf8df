# A link that never carried the models never synced

**Found by** a model testing the tablet library. With a 60 kB model and a drop every 48 kB, the tablet fetched 1.3 MB and kept nothing.

**Cause.** Models travel in `TableStart`, which is of use only when whole.

**Fix.** After two drops in a row inside that frame, or if it is over the frame limit, the library asks for zstd until a sync has finished. That needs no models, resumes at the byte, and works with nodes of 0.3.0. The count is kept in memory, across calls.

**Cost.** The case finishes in 294 kB, where a steady link takes 71 kB. In the test, such a table was 236 or 512 kB as zstd. A snapshot that was begun with a model starts again.

**Test.** `TestSyncFinishesOverALinkThatNeverCarriesItsModels`.
