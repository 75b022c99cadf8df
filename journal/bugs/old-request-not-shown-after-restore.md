# A request that had waited a month was not shown after a restore

**Found by** a developer (a model), by reading.

**How it showed.** A tablet synced with a restored cluster before `postgres resync`. The backup's row lacked a request that had applied lately, but was first sent over 30 days ago. The tablet showed that row as it was.

**Cause.** A request whose mark may have expired is not shown again, since it would count twice. The store dated the mark from the request's sealing, but PostgreSQL keeps it from the decision on.

**Fix.** A verdict's `turn` is the time of that decision, and the store now goes by it, unless it lay over a day ahead of the tablet's clock.

**Cost.** One pass over the kept requests at a change of epoch.

A request that applied over 30 days ago is missing only from a backup that is older still. `restore` refuses that without `--accept-old-backup`, as tablets keep their work for 14 days.

| Rejected | Why |
|---|---|
| Show it all the same | It counts twice on every row that `resync` has copied |
| Never expire marks | A row grows by 40 bytes for each opening of a store that has ever edited it |
| Have `tablets release` wait for `resync` | No tablet could sync any type while PostgreSQL is down |

**Test.** `TestARequestThatWaitedAMonthIsShownOnARestoredClustersRow`.
