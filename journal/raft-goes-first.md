# Can Raft go first?

**Problem.** On a saturated node every goroutine waits for a core, and Go has no priorities. With a site gone each commit needs all three replicas that are left, so it takes as long as the slowest of them.
**It still does not go first.** The design below halves the median, leaves the tail, and was not kept.

## The hand-offs

These are the goroutines that must get a core, one after another, counted from the code. The waits are from traces of saturated survivors at full size: one of play 4, and one of a later play in which [readers poll](store-cpu.md#the-queue-for-a-core).

| Goroutine | In a barrier | In a commit | Added if forwarded | Wait in play 4: median, 90%, ms | Later |
|---|--:|--:|--:|--:|--:|
| A peer's reader | 2 | 2 | 2 | 16, 104 | 0, 11 for each poll |
| The log's writer, by its timer; it also sends the frames | 2 | 3 | | 0, 24 | 0, 18 |
| The same, after its fsync | | 1 | | 11, 50 | 6, 33 |
| An applier | | 1 | | 6, 48 | 1, 23 |
| The request itself, or its handler | 1 | 3 | 3 | 16, 54 | |

That is 5 for a barrier, 10 for a commit and 15 for a forwarded one. A barrier on a busy shard also waits for the commit under way. In play 4 a request waited 290 ms at the median for either.
All are already shared by whatever waits with them, and no hop could be dropped. So the work went into making each wait less.

## What the runtime does

- A goroutine that a timer wakes runs next, unless another wakes with it. About one in four then goes to the end of the queue. A reader that polls wakes so often that it spent half of its time there.
- Once a `sync.Mutex` has kept a waiter for 1 ms, it passes from holder to holder, and each may lose its place in the same way. The host's lock was held up for 280 ms at a time in the load test.
- While the collector has a core, the timers on it stand still. In play 4 a sleep of at most 160 ms took 1,740.
- Whoever is preempted, or loses its core in a system call, goes to the queue that all cores share. That is the slowest.

## The design: work that anyone can do

`bench/experiments/urgent-work.patch`. While the run queue is long, 32 pollers sleep for random moments, so that one runs about every millisecond. It does whatever is due: reads the peers' sockets, writes the log, applies and sends keepalives.
Each reader is a coroutine, which any goroutine can resume. The host's lock is one that only a running goroutine can take. The patch has its tests, and passed five seeds of the checker with the pollers always on, two of them under the race detector.

`loadtest -crowd 600 -heap 300`, on ten cores that were reserved, with the builds alternating. A forwarded proposal takes, in ms:

| | Median | 99% |
|---|--:|--:|
| Two nodes of four cores, as it is | 208, 272, 284 | 1,696, 2,062, 2,223 |
| With the patch | 267, 55, 93 | 2,437, 1,140, 1,743 |
| Three nodes of three cores, as it is | 100, 110, 179 | 1,620, 1,695, 3,074 |
| With the pollers alone | 58, 92, 828 | 1,463, 2,276, 4,321 |
| With the patch | 60, 54, 249 | 1,617, 1,430, 3,346 |

In the last run of the last three rows, other work took a third or more of the cores. The crowd did about as much with the patch as without.

**Why it was not kept.** The tail is the collector's: a goroutine that helps it to mark uses up its time slice, and is preempted with the host's lock or a socket in hand. Pollers cannot help with that, and on a machine that loses its cores to others they were no better than nothing.
Meanwhile [a waiting room](overload.md) has shortened the queue itself.

**A wrong turn.** The first lock woke one waiter at each release. Under a collector that never rested, the median was over 2 s, against 0.2 to 0.5.

**What stands in the way** is the collector's marking, which takes 1.6 to 2 s at 5 GB. A smaller heap of pointers would shorten it. Only a process of its own would put Raft first for certain.

## Streams to peers

In the later trace a node dialled 315 streams in 3.4 s, and closed 359 that had ended well, because it already had its 41 or so idle ones to that peer. The handshakes were 7% of its CPU. Streams end in crowds, when a barrier passes.
Surplus connections are now kept for 3 s. The gain has not been measured.

## The day's write

`bench/compare --scale 0.005 --window 10s --cores 6`, once, on reserved cores of a crowded machine: a day's write took 6.5 CPU-ms, against 5.3 for `postgres` and 4.9 for `postgres_values`.
Over the day that is 1.18 and 1.29 times their CPU, where the mark is 0.8. Nothing more was tried: [what stands in the way](store-cpu.md#what-stands-in-the-way) is unchanged.
