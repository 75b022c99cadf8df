# erase-reorders-saved-requests

- **Found by:** An independent tester (a model).
- **How it showed:** A request saved before an erase ran after one saved later by the reinstated tablet, once the connector came back from an outage.
- **Cause:** An empty store starts a stream in another region, and the feed gives a backlog shard by shard.
- **Fix:** A backlog is decided in the order of its commits' times: in memory for one page, and through a temporary table for more. So it also holds between tablets.
- **Since requests run side by side,** the queue in memory does the sorting. The order holds among an author's requests that name the same row, within 256 MiB of backlog: see [the journal](../postgres-parallel.md).
- **Cost:** A long backlog is read whole before its first request is decided. The order is as good as the leaders' clocks. A request that waits for a lock holds up only its own stream, and while a shard is down only each page is sorted.
- **Test:** `TestABacklogIsDecidedInTheOrderOfArrival`.
