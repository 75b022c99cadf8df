# One beat for the cluster

## The problem

A busy node gathered all its work for 40 ms, on a timer of its own. So an upload waited for its shard's entry under way, then for its leader's timer, and then for a follower's. An fsync takes 0.2 ms.

## The design

Only *new* work waits: a shard's next batch, and a round of barriers. It begins on a *beat*, each multiple of 40 ms on the wall clock, so all nodes begin together.
The leader waits *before* it decides, so no upload finds an entry under way that has not even been sent. A job that has already seen a beat pass waits for no other.

Everything else, such as an acknowledgement, gathers for only 2 ms. A beat's first frames go before its fsync, so that one fsync takes a node's own entries with its peers'.
The review's prototype had fixed slots, and silence after them. Here a late message misses no slot, so distances and wrong clocks cost more fsyncs, and no more beats. The linger is no longer halved while a node is down.
A node on one core does not nap in a beat's first 8 ms.

## Measurements

`shift-change` at scale 0.03 with public records, `--full-copies 0 --no-faults`. The five servers shared 8 virtual cores and the simulator had 2, with three such runs overlapping on one 32-core machine.
Each cell has three runs, in order, and waits are the good link's p99 in ms. The host took 13 to 23 CPU-seconds away in the second run of the first three rows, and in the first two of the others.

| Build | Receipt's wait | Wait on servers | CPU-ms a reconnect | CPU-ms a day's write |
|---|--:|--:|--:|--:|
| With 0.4.0's floor | 404, 511, 518 | 425, 616, 668 | 4.9, 5.8, 5.2 | 3.1, 3.3, 2.9 |
| [Revisions reserved ahead](floor.md) | 388, 263, 257 | 418, 362, 422 | 4.7, 4.8, 4.9 | 2.7, 3.1, 3.1 |
| That, with a linger of 10 ms | 236, 260, 221 | 335, 446, 300 | 5.3, 5.2, 5.3 | 3.3, 3.4, 3.2 |
| **That, with a beat of 40 ms** | 253, 162, 135 | 474, 225, 216 | 6.1, 5.0, 5.1 | 3.3, 4.1, 3.2 |
| A beat of 25 ms | 296, 154, 84 | 629, 319, 229 | 6.2, 5.1, 4.9 | 3.6, 4.8, 3.6 |
| 40 ms, and naps throughout | 165, 311, 258 | 317, 506, 445 | 5.1, 5.6, 4.6 | 2.9, 3.8, 3.0 |

At the median the new floor halves the receipt's wait, and the beat takes another 38% off. The beat costs about 4% more CPU in the storm and 10% in the day, though both are within the runs' spread. A beat of 25 ms gained nothing sure, and made the day dearer.

An earlier series ran five clusters at once on 4 cores each, and was too crowded to rank gathering for 1 ms (521, 219, 227) against 3 ms (723, 111, 169), or a beat of 50 ms (638, 198, 235). Without the beat it gave 722, 279 and 308.

Across sites, `worst-minute` at scale 0.005 with a 30 s window and its fault, all on three busy cores, two runs each: a receipt's wait fell from 470 and 450 ms to 360 and 420. A reconnect's CPU rose from 13.2 and 14.2 ms to 14.4 and 15.7.

## What is left

**PostgreSQL's 70 ms is not reached.** We expected about 50 ms, which is all that the timers now add up to. One run at scale 0.01 gave 97 ms, against 428 with 0.4.0's floor.
The rest of the tail has not been traced. It grows with the scale and with stolen time, and a shorter timer hardly moves it, so the suspects are queues for the CPU:

- A node takes a tenth of a second to go from one core to more, and the storm begins on cold caches.
- The beat decides all of a node's batches at once.
- The simulator's own two cores may have been late, which these runs did not record.

Time each stage of the slowest requests before changing a timer again. A table on another node still waits for a second beat, if it is asked for after the receipt.
