# restore-lets-old-request-undo-newer

- **Found by:** An independent tester (a model).
- **How it showed:** After a restore of PostgreSQL and `resync`, half of the finished orders were `started` again.
- **Cause:** The lost requests were replayed as the feed or a listing gave them, shard by shard, and one that met a lock was passed.
- **Fix:** An applied request's verdict has its *turn*. The replay gathers all lost requests, runs them by turn, and lets none pass one that waits. See [the design](../postgres-outcomes.md).
- **Cost:** A number of 16 digits in each applied verdict. The schema `grouplog` has format 2, and the upgrade publishes the kept verdicts again. A lock holds up the whole replay.
- **Test:** `TestAReplayKeepsTheOrderOfTheFirstVerdicts`, `TestTakingOverFromAnEarlierConnector`.
- **Weighed or tried:** The feed's commit time is not the order of the verdicts, since a request may have waited, and a listing has none.
