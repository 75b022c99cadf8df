# Three violations in the last record

**Found by** an independent tester's harness (a model), after this release's last fix. The third is fixed, as told below.

[The last runs](../last-runs-0.6.0.md) describe them, as 1 to 3. None has a script: 52 forms of the second did not show it, and the others were not tried.

**Left to try,** for the first: a put from an app whose last read of that record found none could count as having seen none. `IfNew` already says so.

**The third has since been reproduced,** with `newJudge` in `client`. An add of 2 to a 1 is refused. Copy the store, retry on the original, and publish the row with 3. Retry on the copy, and it shows 5 until its verdict comes.
Both requests name the same origin, so PostgreSQL counts one. But the first retry's mark is under its own session's name, which the copy cannot tell from another tablet's, and the copy cannot open that request's verdict.
A sure fix has the row's marks name the origins that they repeat. The tablet alone could only guess, and park a retry whenever a verdict of its stream is for a request that it lacks.
A safe refusal would park a retried add, until its verdict, whenever its row has a later mark of any other session. That would hit every retry on a row that two tablets edit, to spare a restored store a wrong sum for seconds, so it was not built.

**Fix.** A request that applies another's add again also marks the row under that origin's name: `request.Origin.Marker`. A tablet lays no retry on a row with such a mark. That covers the office's retries too, and the mark expires with its request.
It costs one more row of `grouplog.mark` for each retried part. A marker made from the request's origins would have spared the connector a change, but fails when two copies retry the parts in different groups.

**Test.** `TestARequestThatTwoCopiesOfAStoreRetryShowsOnceBeforeItsVerdict`, against PostgreSQL. Without the tablet's part it shows 16 hours for 8.
