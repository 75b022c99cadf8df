# A test of load sees an election that its own set-up held

**Found by** a model running the project's checks many times over.

**How it showed.** `TestLoadAloneMovesNoLeader/a_disk_hiccups_now_and_then` failed with "the terms have risen by 1" in 17 of 600 runs.

**Cause.** The test, not the system. Its set-up ends by handing the last shard to node 5, and returns as soon as that node leads. The test then read its baseline from node 2, which now and then had not yet heard of the new term.
A copy of the test that printed every node's terms showed it: in each failure that was read, the rise came in the first 10 ms, before any hiccup, and the other nodes already had the new term at the start.

**Fix.** The test sums each shard's newest term over all nodes, before and after. It so sees an election on any node, where it saw only node 2's. Its load, timing and limit are as they were.

**Cost.** None.

**Test.** The same. It passed 1,500 of 1,500 runs, ten at a time on a loaded machine.

**A second cause, in the system.** Later the same test failed in 23 of 200 runs, with a real hand-over. A disk that had been late once was given a write at every tick, to judge it sooner, even if it had plenty. Those brought on the next hiccup before the last was forgiven.
Now only an idle or overdue disk gets them. In 40 runs each, the disk's worst score fell from 40 points to 16, of the 24 that count as slow.
