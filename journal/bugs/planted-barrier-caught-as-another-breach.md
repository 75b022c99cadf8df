# The test of a skipped barrier now and then finds no breach of P6

**Found by** a model running the project's checks side by side, at a load of about twice the machine's cores.

**How it showed.** `TestCheckerCatchesPlantedFaults/a_skipped_barrier` failed once with "no breach of P6 fresh, only P1 saved and P3 order".

**Cause.** The test counts on luck. Only a request without uploads depends on the barrier, and probes make few during a partition, since they soon have uploads queued. One must reach a node that is behind, within the test's single round.
If it holds newer cursors it is refused with `cursor_ahead`, which counts against P1 and P3. More often no such request comes at all.

These are runs of the test's options, four at a time on two cores of a busy machine:

| Checker | Runs | No breach of P6 | Of those, no `cursor_ahead` either |
|---|--:|--:|--:|
| As it was | 64 | 34 | 24 |
| Asks again without cursors after `cursor_ahead` | 32 | 9 | 4 |
| A reader for each node asks for one region every 40 ms | 32 | 1 | 1 |
| That reader asks for every region's heads every 10 ms | 48 | 0 | 0 |

**Failed attempt.** Asking again cannot help a run that had no refusal, and five runs that did ask still found nothing.

**Fix.** The test is replaced by one with the last row's reader (`Lookouts`), since no way of judging the record can help where it holds no stale answer. Its bug, seed, round, faults and expected promise are the same, and no other run has that reader.
`TestCheckerCatchesPlantedFaultsInVirtualTime` still has the usual clients catch this bug.

**Test.** `TestCheckerCatchesPlantedFaults/a_skipped_barrier`. The fewest breaches in those 48 runs were 3.
