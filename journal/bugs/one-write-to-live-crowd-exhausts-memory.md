# One write to a live crowd exhausted a node's memory

**Found by** a model testing the front of a node. With 1,000 live clients that read zstd, one upload of 1.3 MB took a node of 512 MiB to about 1 GB.

**Cause.** One write wakes every live reply, and a round passes no shedding. Each coded the log again for itself before anything was charged, and kept the copy while its link drained.

**Fix.** The planner reserves before it codes a log again, and as the result grows. Live rounds have a share of their own. One that does not fit drops its plan, waits in its table's queue, and plans again.
It holds nothing meanwhile, so rounds cannot deadlock. After 30 s its tables are refused, and tried again.

**A first attempt** still reached 711 MiB with three large records: after a checkpoint, the whole crowd read the same pages before any had cached them, and each read a whole page to find its block.
Such reads now have a budget, and a block's place in its page is found once. That run then peaked under 390 MiB.

**Cost.** A crowd of zstd clients on slow links gets a large change in turns, not at once. Not timed.

**Left.** A round of under 8 KiB is charged nothing, so a client that has stopped reading holds its reply's buffer uncounted until it is cut off, after 45 s.

**At ten times the size,** in one run on a busy machine, 10,000 clients took the node to 535 MiB. That is within the 640 that the case allows, but above its `--memory`; how many were let in was not counted. Ten such uploads to 1,000 clients took it to 400 MiB.

**Tests.** `TestOneWriteToALiveCrowdStaysWithinMemoryAndKeepsNobodyOut` (up to 3,592 MiB before), `TestEveryReplyOfALiveCrowdGetsALargeWriteInTurn` and `TestLiveRoundsTakeTurnsAndLeaveRoomForAnotherTable`.
