# A tablet's own large value cost a repair

**Found by** a model testing the tablet library. With a negative `Retain`, each value over 64 KiB counted a repair and fetched its group again. Several made the simulator's tablets give up a table (`own-large-values-fail-sync`).

**Cause.** The receipt came before the log that left the value out, and took the edit out of the look-up. An edit that had settled was lost to it as well.

**Fix.** The look-up includes saved edits. If a value is gone all the same, the run drops the table's staging and asks again without naming values, which is no repair.

**Cost.** In that second case the staged bytes are fetched again.

**Test.** `TestOwnLargeValueCostsNoRepairWithoutRetention` and `TestOwnValueThatIsGoneIsFetchedWithoutARepair`.
