# A request ran with what the last one had left in their transaction

**Found by** a tester, who read `decide.sql` and wrote functions in the usual style of row-level security.

| The function | How it showed |
|---|---|
| `SET LOCAL ROLE` | The connector could not write the verdict, and no tablet's request was decided again |
| `SET LOCAL`, for a supervisor | The next tablet's request ran with the supervisor's setting |
| `CREATE TEMP TABLE ... ON COMMIT DROP` | The next request was refused, since the table existed |
| Catches the violation of a constraint that is `DEFERRABLE INITIALLY IMMEDIATE` | The next request was refused, since the connector had deferred all constraints |

**Cause.** Fifty requests share a transaction, and a subtransaction that commits passes all of this on. A function that was tried with one request at a time showed only the first.

**Fix.** After each request that applies, the connector resets the role and the settings, drops temporary tables, and gives constraints their declared modes.
A `SET` clause on a wrapping function would restore only the settings that it names. A transaction for each request would cost a commit for each.

**Cost.** In one run each of `BenchmarkRequests` on a busy machine, PostgreSQL took 203 µs a request in place of 178, and 5,200 applied a second in place of 5,900. Three runs under more load gave 4,600 to 4,800, below the goal of 5,000.

**Not covered.** Locks last until the shared commit, and `now()` is the same for all fifty.

**Test.** `TestARequestLeavesNothingBehindForTheNext`.
