# After a restore, the retry of an add that never applied is not counted if the office sets the total

**Open,** and not yet attempted. **Found by** a model testing the fixes to the tablet library, whose report follows.

**Kind.** Regression of 49c6959 (passes on its parent and with 0.3.0's library). A false conflict: the add does not apply, but shows as a problem. Rank 2 or 3. One restore, one user, no copy of the store.

**Promise.** client.md: "An add or an append that `Resolve` makes again counts once". `kept_server` is for an add "that an import may have counted"; this one had applied in no history, so no total can have it.

**Trigger.** After the backup, a call with `add hours=5` fails. The cluster is restored, and the tablet syncs. The user makes the add again with `ResolveAll`. Before the next sync the office patches hours from 10 to 12.

**Got.** The server has 12, and the tablet a `kept_server` problem with `hours: 5`.
**Expected.** 17 and no problem, as without the restore (the control).

**Cause.** `vacateFailed` (internal/tablet/device/sqlstore/vacated.go:68) puts every failed call of a retained upload in `vacated`, and `noteRetry` (retried.go) copies the row to the retry. `tellSeenTotals` (vacated.go:127) takes any row there for "offered again" and sends `seen`, so the server (decide, `offeredAgain`) holds the add against the office's total.

**Repeats.** 4 of 4.

**Fix.** In `tellSeenTotals`, ignore a row of `vacated` whose call is in its upload's `FailedFirst`, at least once that upload's receipt has confirmed the failure.

**Elsewhere.** By reading, not run: an add that had followed its record and was still unsent at the restore gets the same row. See also retry-waits-for-absent-user-after-restore.
