# A backup of PostgreSQL older than `keep_days` lost requests in silence

**Found by** a model that reviewed the manual of 0.5.0, which only advised against it.

**How it showed.** Eight hours were booked, and their request expired. The database was restored from before that, and `resync` succeeded and took the hours off every tablet.

**Cause.** Nothing remembered that an expired request had been there.

**Fix.** Before requests expire, the meta shard notes the latest turn of those that applied. `resync` stops if the database has not come that far, and leaves the published rows for the operator to copy from. `--accept-lost-requests` goes on.
Comparing the backup's age with `keep_days` was rejected: it would stop for a quiet database that has lost nothing.

**Cost.** One write to the meta shard for each batch of up to 2,000 expired requests. Requests that 0.5.0 decided have no turn, and do not count.

**Test.** `TestResyncAsksIfTheDatabaseLacksRequestsThatHaveExpired`.
