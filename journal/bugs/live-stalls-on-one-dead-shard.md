# One unavailable region stopped `Live` in all others

**Found by** a model testing the tablet library. For as long as one needed shard had no quorum, edits to a healthy region stayed unsent and its copy stale.

**Cause.** A live run began again only once every table had settled, and until then asked for the failing table alone.

**Fix.** After two transient faults in a row, while another table works, a live run puts the table off for 2 s, doubling to 16 s, and stays live with the rest. Meanwhile it reports that it waits for the server, with the cause, and never that it is up to date.

**Cost.** A region that returns is noticed up to 16 s later. During each retry, new edits wait until the node has refused the table.

**Test.** `TestLiveGoesOnWhileOneRegionIsUnavailable`.
