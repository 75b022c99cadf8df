# Priority

**Problem.** Admission limited memory and counts, but nothing ordered the CPU. [Returning tablets held up the others](bugs/returning-tablets-stall-others.md) at every network wake-up, at the gate and in the shard's batch.
The mark: beside a saturating crowd of returning and new tablets, ordinary ones wait at most twice what they do alone, plus 0.2 s, and the crowd finishes within 1.3 times its CPU.

## The design

Go polls the network once a core's run queues are empty, or else every 10 ms. So a goroutine that waits for its own byte in a pipe goes last. One dispatcher does that, and then starts one slice of a lower class.
It never learns when the slice ends: while slices run on all cores, none is idle. So no caller holds a turn, and none has to give one back before it waits for a disk, a lock or a link.

| Question | Choice | Why not the other |
|---|---|---|
| How many lower classes? | Two: long queues of edits, then downloads | Live tablets wait for those edits, and the target gives them no allowance |
| What keeps them from starving? | A share of the process's CPU time, by each slice's estimated cost | With deadlines, a long crowd is all overdue, and ordinary tablets wait behind it |
| Who is bulk? | A tablet that has no usable cursor for most of a table | "Needs a build" takes in a hot region's ordinary tablets. At full size the old rule failed some 4,300 of them |
| And in the shard's batch? | Lower jobs may begin for 20 ms if an interactive one waits, and else for 100 | Order within a batch helps nobody, since it commits as a whole |
| Threads at a low kernel priority? | No | Such a thread would hold one of the runtime's cores, and its collector, while it is kept off the CPU. Not built |

## Measurements

The machine was shared, at a load of 45 to 150 on 32 cores, and the same run's CPU varied by a third. The old build is `e4627a7c`. The new one also has that hour's other changes. Waits are the p99 on the servers, in seconds.

**One server on one core,** with 30 ordinary tablets and 400 returning ones in 4 s, in three alternating pairs. Alone, the ordinary ones wait 0.02 s, so the mark is 0.24.

| | Ordinary | Returning | CPU-s |
|---|---|---|---|
| Old | 0.86, 0.94, 0.72 | 8.1, 7.8, 5.2 | 11.8, 11.8, 9.1 |
| `9d77e8d4` | 0.36, 0.28, 0.39 | 7.9, 7.1, 7.4 | 10.1, 9.5, 9.6 |

In the last run the crowd's last arrivals ended at about 10.4 s, which is 1.1 times the CPU. A few tablets ended up to 4 s later, with no more wait on the server, in both builds.
A fifth of these returning tablets upload under 16 KiB, and so count as interactive. With public records none does.

**Five servers that share two cores,** with 400 ordinary, 400 returning and 600 new tablets in 12 s, and public records. Each figure is one run. Alone, the ordinary ones wait 0.11 s, so the mark is 0.42.

| | Ordinary | Returning: receipts, all | CPU-s |
|---|---|---|---|
| Old | 4.7 | 6.6, 14.7 | 38 |
| Priority alone, with shares of a fifth and a sixteenth | 1.1; 2.2 | 3.4, 12.8; 8.4, 18.1 | 39; 43 |
| With `sched_yield` before each slice | 2.6 | 6.3, 20.2 | 45 |
| Priority and the two savings below | 2.2 | 5.8, 6.7 | 31 |
| The same, with a quarter for backlogs | 2.9 | 4.1, 5.2 | 30 |
| With [a rest after waiting for a core](../bench/experiments/rest-for-neighbours.patch) | 2.8 | 5.2, 7.7 | 33 |
| **No rest, and shares of only the CPU that a node gets** | 1.5 | 4.2, 6.6 | 29 |
| That with the rest | 0.8 | 3.7, 11.2 | 34 |
| That with half the shares | 1.1 | 4.3, 9.6 | 32 |
| That with both | 0.8, of which receipts 0.25 | 6.5, 17.3 | 34 |

**The ordinary tablets' mark is missed in both.** On shared cores every node sees its own cores idle, so ten threads share two, and a slice that holds a shard takes up to 0.4 s. The shares weigh as much: their estimates leave out what replicas spend on applying.
The rest helps, but it made the downloads 70% later, and no deployment shares cores like that. A node's socket workers were not measured beside it. Runs of five servers with a core each were void, since the simulator was 2 s late.
Smaller shares would favour this mark over the returning tablets' edits, which the target times just as strictly.

`sched_yield` was the first guess for other processes. On one core it made the crowd wait 11 and 31 s, against 12 and 10.

## Cheaper bulk work

| Change | Its own gain | Its cost |
|---|---|---|
| A download that has queued takes the stored snapshot and a longer tail, up to twice the bytes after 2 s | Building fell from 7.5 to 9.5 CPU-s to 4.0 on the five servers, and prepared bytes from 60 MB to 29 or 39 | 3 to 4% more bytes served. None on a node without a queue |
| An upload that deletes a record which it has created reserves its revisions first | 248 of 495 uploads had had their whole batch decided twice, 225 of them for such a record. On the five servers, reservations after the fact fell from about one in two to one in four. The CPU saved was within the noise | A needless reservation if the put turns out to replace a record |

What is left of a returning tablet's upload is flat: a third is finding records, a third deciding, and a seventh each decoding and coding.

## The storm day's collapse

The first run at full size failed 54,728 tablets. Its back office kept 22,000 small requests going, which filled each node's queue for slots, so tablets were shed in their place. They also counted as served, so those tablets were called back far too soon.
Batch clients now have their own slots and bulkheads, and so do large uploads. A tablet that has lost a live reply claims two minutes of seniority.

Neither has its own figure. At scale 0.01 on one core the ordinary p99 went from 55 s to 50, with 1.7 times the work that the core can do, so that run says little. In the next run at full size, with a sender that gathers too, the batch clients held 6 to 120 slots, and a node served 230 to 680 syncs a second.

**The run queue.** A node's was then 60 to 100 ms long, and each of Raft's hops waited in it. The requests in the gates, and all that follows from them, are that queue. So each gate now takes two for each core in place of eight, and four at least.
In one pair of runs on three servers that shared a core, beside a CI run, widths of 8 and 2 gave a median wait in the queue of 40 and 10 ms, and a p90 of 192 and 75. Each node served 34 syncs a second in both, but turned away 16 and 37. It has not run at full size.

**Streams.** The third run refused 200 to 300 tables a second for want of streams to peers. A peer's share is now of the nodes that are up, and bulk downloads get only its first quarter. That has no figure yet.

## What stands in the way

- **Interactive work alone saturates the storm day,** and priority cannot order that.
- A node turned away two to five dials for each sync. It now [holds them](holding.md).
- A download that loses its link while it queues starts again at the back.
- Splits and training do not wait for calm. They were 0.6% of the CPU.
- No test of the product checks that overload drops no live tablet. In these runs no tablet failed for it, but at full size live tablets did leave, for late heartbeats. The senders' turns have since grown with the run queue. Of some twenty runs on shared cores, one of the old build counted an election and one of the first prototype two. Their causes were not traced.
