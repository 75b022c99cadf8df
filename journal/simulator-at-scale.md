# A simulator that can judge a storm day

**Problem.** `connected-day` at scale 0.1 failed or hung on one machine: the dark site never came back, and the report blamed the servers. `storm-day` is larger still. It has about 600 million waits, its report lacked three figures, and a run on many machines took four kinds of command, twice over, with the records gathered by hand.

## Why the site never returned

The tablets and the proxies between the servers shared one process, and so one limit of 20,000 open files. A check before the run counted a file for each live tablet, and passed. But a tablet that gives up on a dark site cannot close its socket, since the close would cross the dark path. So each of those holds two.

| `connected-day` at scale 0.1, open files | Tablets | Proxies and back office |
|---|--:|--:|
| Before the site goes dark | 16,500 | 2,000 |
| While it is dark | 22,200 | 2,600 |
| After its return | 16,000 | 1,300 |

These were counted after the fix, in separate processes. The old build was not run again. In it an `Accept` that failed ended that proxy for good, and nobody was told.

| Option | Against it |
|---|---|
| Accept again after a pause | The site returns, but tablets still fail to dial, and their waits count against the servers |
| Run several whole parts on the machine | Each needs the window's writes of nearly every region, and a saved preparation would depend on their number |
| A part sends each tablet to a child process with room, over `net/rpc`. Chosen | A job is encoded once more. It is the same on many machines, so no part needs a higher limit |

A failed accept, a dial that finds no file or port, a child that dies, and a server that ends before the window now end the run with that cause, and with no report.

## Many machines

They kept in step through records in the cluster under test. That needs no further role, but it cannot carry the news that a network machine has died, a part looked at it only between steps, and a machine that the kernel killed told nobody. All would have waited for ever.

A lead now keeps them in step over HTTP. Since it is there, it also holds the only copy of the flags, forms the cluster from a copy of the keys, and gathers the records. Saving a preparation is part of the restart before time 0, and no longer a run of its own.

Sixteen processes on one machine played `storm-day` at scale 0.005, with ten servers, three network machines and two parts:

| Run | Outcome |
|---|---|
| The first | Time 0 was announced after 71 s |
| The same commands again | After 14 s. A server's keeper was killed in the window and started again: the report lists the outage, and no promise broke |
| A process of tablets is killed | All sixteen had ended within a second, each naming it |
| A part is killed | The other fifteen ended after 30 s, naming it |

It has not run on separate machines.

## Memory

**A wrong guess:** that the waits were what would not fit. Histograms made those a few megabytes, but the audit's evidence was larger: at scale 0.02, 11.1 million waits come from 6.3 million commits, and each commit took 70 bytes, in the tablet's process and again in the merge.

| `storm-day` at scale 0.02, with its whole window | Before | After | After, times 50 |
|---|--:|--:|--:|
| Evidence in the merge, with commits packed until their region is checked | 445 MB | 89 MB | 4.5 GB |
| Processes of tablets, at their peak | 3.7 GB | 2.7 GB | 133 GB |
| Records on disk | 11 MB | 15 MB | 750 MB |
| The merge, in CPU-seconds | 52 | 58 | 48 minutes |

A part also frees the other parts' writes once it has its floors. That gave back 44 MB at scale 0.05, so about 1 GB at scale 1. The floors take it about four CPU-minutes there, in every run.

A histogram's bin is under 0.4% wide and remembers its longest wait, so a figure is never too low.

## Where the definition was silent

| Question | Choice |
|---|---|
| Is a dispatch still a change? | Yes, it counts as both, for every live tablet that needs it |
| A wait meets two faults, or began during another | It counts in the first minute of the first fault that begins while it runs |
| Does a minute's `reconnect_wait_p99_s` leave out bulk cohorts? | No, it keeps its meaning. The printed table shows them apart |
| Does a writer's drop count after its receipt? | No, as before: its link has no more to do with the change |
| What is idle? | Whatever reaches a tablet that is up to date and brings it no change, with the silence before it. **A wrong guess:** that the engine's `Heartbeat` callback would tell. A live reply's heartbeat is an empty round, and the first meter counted nothing |

## First figures

Single runs on one machine of 32 cores that others kept at a load of 25 to 90, with the built-in records. No promise broke, no tablet failed, and every region was checked. **The simulator was late, so the waits err high.**

    grouplog sim run scenarios/connected-day.toml --scale 0.1 --servers 10 --full-copies 0.002
    grouplog sim run scenarios/storm-day.toml --scale 0.02 --servers 10 --window 420s --server-memory 1GiB

| p99 wait, s | `connected-day` | `storm-day` | The same under a lead |
|---|--:|--:|--:|
| Cores that the run could use | 32 | 5 | 5 |
| Live tablets, and reconnects | 15,000 and 6,000 | 3,000 and 3,000 | |
| Worst minute: changes or dispatches as the site goes dark | 14.2 | 8.9 | 8.9 |
| Worst calm minute | 2.4 | 0.8 | 0.7 |
| Ordinary reconnects, worst cohort and minute | 2.2 | 3.5 | 4.1 |
| Bulk reconnects | | under 0 | 0.0 |
| Changes in the minute of the return | 0.6 | 1.4 | 1.4 |
| An idle tablet, kB an hour | 15.5 | 18.5 | 18.4 |
| Elections, all as the site went dark | 32 | 29 | 29 |
| The simulator's lateness on the links | 2.0 | 1.0 | 0.6 |

- `connected-day` has the full rates for a tenth of the time, so its minutes take 6 s. `storm-day` has a fiftieth of the rates, so it shows latency and failover, and no queue.
- With the default of 1% full copies, `connected-day` took 14.5 GB of disk by the end of its preparation, and was stopped there. With a fifth of those its peak was 12.6 GB.
- **The heartbeat comes every 7.7 s, and the mark is 8 s or more.** `nextHeartbeat` rounds the period down to a grid.
- A bulk tablet downloads 0.64 of the bytes that its floor allows, so its wait starts below zero and hides some seconds of the servers'. The floor assumes zstd, and the product's models do better.
- `storm-day`'s ordinary figure is that of `fringe_link`, whose 360 tablets count as one minute. The other two cohorts had about 1 s.

## What scale 1 will need

These are fifty times the run under a lead, so they err high where idling dominates.

| | Estimate for `storm-day` |
|---|---|
| Parts | 100 cores in the worst minute, so forty machines of four. Each needs about 3.5 GB for its tablets, 3 GB for itself and 4 GB of disk |
| Network machines | 15 cores at most, for 11 GB in the window |
| A server's disk | 11 to 16 GB, and up to as much again as the run parts from its saved preparation |
| Preparation | Under 40,000 CPU-s in all |
| The lead | 48 CPU-minutes and about 20 GB, after the other machines have gone |

A keeper measures only the process that it has started. If a node comes to start relays of its own, their CPU and memory must be added.
