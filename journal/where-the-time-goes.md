# Where the time goes

## The first question

`storm-day` has been played at a fiftieth of its size, where no queue forms. Its scale 1 needs over 100 GB of disk and about 150 cores, so one machine cannot answer this:
with 100 million records, 150,000 reconnects and a silent site, what do the servers spend the worst minute on, and who waits longest?

Six nodes hold 63,000 live tablets, and the whole fleet is known to fail on that alone. So this first run has 60,000 live tablets, and all the rest of the scenario.
The smallest cluster for it is ten servers, three network machines, twenty-two for the tablets and a lead.

## Its answer: a collapse

One run of e4627a7c on seed 1, with the public records, for 85 core-hours. Every server had four cores, which it shared with its machine's tunnels. No promise broke in the 6,862 regions that could be checked, but **54,728 of the 210,000 tablets failed.**

**The limit.** A wait leaves out what the link needs, so its limit is about 0.1 s for a reconnect: a commit across two sites. For a live tablet it is the 8.7 s in which it notices a silent site.
That holds only if the work fits. The worst minute has 60,000 ordinary reconnects, 2.25 million returning edits and 2.1 million writes of the hot feed. At the best costs measured so far, of 7.6 ms, 0.11 ms and 0.04 ms, that is 790 CPU-seconds. Live tablets add about 110, and snapshots can be put off. Ten and then six machines of four cores have 1,780.

| Tablets whose link came up from 60 to 120 s | Half, s | 90% | 99%, and the last |
|---|--:|--:|--:|
| Ordinary: edits acknowledged | 129 | Failed | Failed |
| Ordinary: current | 131 | Failed | Failed |
| Ordinary: the server's time for the receipt, once let in | 1.5 | 3.1 | 4.5, and 7.7 |
| New or returning: current | Failed | Failed | Failed |
| Live: a change of that minute | 124 | 284 | 326, and 374 |
| Live: a change of the calm minute before | 0.14 | 0.37 | 0.57, and 16 |

| The servers' machines, % of their time | Programs | Kernel | Stolen | Waiting for disk | Idle | Some task waits for a core |
|---|--:|--:|--:|--:|--:|--:|
| All ten, from 60 to 81 s | 37 | 37 | 12 | 1 | 14 | 52 |
| The six survivors, from 81 to 100 s | 33 | 36 | 13 | 0 | 17 | 53 |
| All ten, from 260 to 360 s | 42 | 35 | 10 | 1 | 13 | 53 |

The node itself got 1.65 cores. The tunnels took 1.1 more at the moment that was looked at, and their cost follows the packets. One survivor lost half of its time to other tenants for the first 120 s.

| The node's CPU, by profile, % | 60 to 81 s | 81 to 140 s | The whole run |
|---|--:|--:|--:|
| Planning and sending live changes | 20 | 15 | 18 |
| Finding records, and deciding | 19 | 22 | 14 |
| Requests: the gateway, HTTP, tokens, growing stacks | 23 | 23 | 19 |
| Handshakes | 8 | 9 | 9 |
| Forwarding, peers' sockets, tables for peers | 11 | 11 | 13 |
| Raft, the log and applying | 6 | 5 | 6 |
| Planning replies, and building snapshots | 3 | 3 | 7 |
| The collector | 7 | 7 | 9 |

**Why the last were last: they waited for others.** The cluster finished 100 to 300 reconnects a second, where 1,500 came and `worst-minute` does 2,400. That began at 60 s, before the fault, and ended with the hot feed at 360 s. It was the same in every zone.

- A receipt took 1.6 to 3 s throughout, which is the bound of the queue for slots. By reading, the back office kept it full: its senders had up to 22,000 requests in flight, each with the few uploads that were waiting, on connections that stayed open. Tablets were shed in their place, before their handshakes.
- A tablet dialled 13 times at the median, and the fleet 600,000 times a minute. A live tablet that lost its connection was shed like any other, and stayed out for 100 to 150 s.
- Bulk tablets got one start a second for each core, and so had to wait until 380 s.

**A wrong guess:** the plan took returning tablets for the danger. They hardly ran.

## The second question

With a sender that spaces its requests, socket workers, referrals and classes of priority, does the whole `storm-day` still collapse, and what limits it next? One machine cannot tell, since a node's slots and queues do not shrink with the scale.
The tunnels are no part of a real server, so each server now has four cores of a machine with six. Forty-two machines play the tablets. They prepare once, and play the builds in turn.

## Its answer: no longer a collapse, but an overload of minutes

Three plays of one preparation, on seed 1, for 245 core-hours. Each is a single run, with all 150,000 live tablets. **The storm day still fails.** No promise broke in the regions that could be checked.
559 tablets of play 2 failed because a build between releases had prepared their SQLite stores, which lacked a table. Play 4 had the same stores, and their changes count as never delivered.

| | 1, as above | 2 | 3 | 4 |
|---|--:|--:|--:|--:|
| Build | e4627a7c | 206da30e | ed93b1cb, with longer turns for the senders and a blocking link to the workers | 8d8b33fd with both, and a hedged pull |
| Live tablets | 60,000 | 150,000 | 150,000 | 150,000 |
| The node's cores and memory | 4 shared, 6 GiB | Pinned to 4 of 6, 6 GiB | The same | `GOMAXPROCS=4` of 6, 7.5 GiB |
| Cores that a survivor got at the peak | 1.65 | 2.6 to 3.1, on the one that was read | 1.7 to 2.9 | 1.8 to 3.2 |
| Failed tablets | 54,728 | 20,864 | Stopped at 400 s | 12,276 |
| Regions not checked in full | 1,138 | 116 | | 93 |
| Median wait of the ordinary tablets that came from 60 to 120 s | 125 s | 33 s | | 27 s |
| Bulk, p99 of the worst minute | Failed | 248 s | | 201 s |
| Live changes, p99 of the worst minute | 327 s | 204 s | | 186 s |
| The worst calm minute, p99 | 107 s | 38 s | | 6.2 s |
| Live replies at 120 s | 30,515 | 92,262 | | 113,915 |
| Elections | 39 | 44 | | 118 |
| A day's write, CPU-ms | 11.1 | 9.0 | | 6.9 |

The columns differ in machines and load as well as in builds, so they do not give each change's own gain.

### The table for play 4

The limits are as above: 0.1 s for a reconnect and 8.7 s for a live tablet, if the work fits. With 150,000 live tablets the work is about 1,050 CPU-seconds. **The nodes got about 1,050 in that minute, and not 1,780,** so at best it would just have fitted.

| Those that began from 60 to 120 s | Half, s | 90% | 99% | The last |
|---|--:|--:|--:|--:|
| Ordinary tablets: edits acknowledged | 19 | Failed | Failed | Failed |
| The first table is current | 22 | Failed | Failed | Failed |
| All is current | 30 | Failed | Failed | Failed |
| The server's time for the receipt, once let in | 1.2 | 3.8 | 6.1 | 13 |
| The wait of those that came from 60 to 70 s, with ten servers | 0.4 | 1.4 | 4.7 | Failed |
| New tablets: current | 104 | 181 | 212 | 251 |
| Returning tablets: edits acknowledged | 21 | 137 | 189 | Failed |
| Returning tablets: current | 129 | 187 | 220 | Failed |
| Live tablets: a change's wait | 19 | 134 | 185 | Never |
| The same in the calm minute before | 0.25 | 0.51 | 0.87 | 2.3 |

| The servers' machines, % of their six cores | Programs | Kernel | Stolen | Waiting for disk | Idle | Some task waits for a core |
|---|--:|--:|--:|--:|--:|--:|
| All ten, from 60 to 81 s | 36 | 27 | 9 | 1 | 27 | 33 |
| The six survivors, from 81 to 100 s | 31 | 31 | 16 | 0 | 23 | 38 |
| The same, from 120 to 180 s | 35 | 30 | 12 | 0 | 22 | 38 |

Measured from outside, five survivors used 87 to 96% of their six cores, so the idle time was not theirs to use. The sixth lost half of its time to other tenants.

| One survivor's CPU from 100 to 160 s, when it led few shards | % |
|---|--:|
| Planning and sending live changes | 25 |
| Handshakes, accepting and closing | 17 |
| The gateway, tokens, growing stacks | 14 |
| The collector | 10 |
| Planning replies, and building snapshots | 10 |
| Forwarding, peers' sockets, tables for peers | 11 |
| Finding records, and deciding | 7 |
| Raft, the log and applying | 3 |

**Why the last were last.** They came after the site had gone, and were refused: a tablet dialled 4 times at the median, and 13 times at 90%. Those whose link dropped once waited 106 s at the median, and the others 3 s, though a long wait also makes a drop likelier. The hot area waited 56 s, and the rest 25.

### What the plays found

| Seen | Cause | Done |
|---|---|---|
| Play 2: a healthy node fell from 17,000 live tablets to 4,700 before the fault | A trace had 250 goroutines in the run queue, and a turn every 60 to 100 ms. A sender made 96 sends a turn, so heartbeats came late, and tablets left | A turn grows with the queue. In play 3 the same node kept 14,400 |
| The same trace: the writers to the socket workers waited for a core 65% of the time | A socket pair holds about 200 kB, and each refill waited for a turn | One blocking call writes a batch |
| Play 3: a node ended all 14,000 live replies as the site went | By reading, it gave up each pull of the settings after 1 s, so its trust in them lapsed. In play 2, 156 tablets last failed with that message | The pull is hedged. Five survivors of play 4 kept their tablets, but **the starved one lost them again** |
| Plays 2 and 3: threads waited for a core 0.6 times as long as they ran | **A wrong guess:** that the tunnels sat on the pinned cores. Without the pinning the node got no more | Nothing |

### What stood in the way

1. **The machines.** A six-core machine gives a node 2.6 cores under this traffic. Try eight before judging the target.
2. **A third of the CPU goes to requests that achieve nothing.** A survivor finishes 400 to 700 syncs a second, turns away 1,000 to 1,700 dials, and answers up to 1,200 more with `overloaded`. Hold a tablet that has connected, in place of refusing it.
3. **Every hop waits for the run queue,** 15 ms at the median and over 100 ms at 90%. So the log is synced 20 to 30 times a second, and the slots fill with barriers and commits. The gates have since been narrowed, which has not been played at this size.
4. **Leaders chase spare CPU that nobody has.** In play 4 each survivor handed over 54 to 93 times, one node led 40 of the shards and another none, and there were 118 elections. In play 3 the one node that was read kept 17 to 20. The cause of the difference is not traced.
5. **A lapse of trust ends every live reply.** Pausing them would keep the promise about revocations, without the herd.
6. **Bulk takes more than what is left.** From 60 to 81 s a node sent 800 to 1,500 snapshots a second, while it turned ordinary tablets away.
7. **Live changes** are still a quarter of the CPU, and their packets cost as much again in the kernel and the tunnels, by estimate.

## The third question

Does the connected fleet alone hold? `connected-day` failed at 0.6.0, and has not been played at its size since. It needs 210,000 sockets on each side and 60 GB of disk, so one machine cannot tell.
It also shows what a silent site costs when nothing else is overloaded, which the storm day hides. Each server is pinned to four cores of a machine with eight, so that the tunnels have the others. Twenty-four machines play the tablets.

## Its answer: it holds

One run of d97795aa on seed 2, for 84 core-hours. Every region was checked, and no promise broke.

| p99 wait, s | Reconnects | Changes | Dispatches | Calls | Elections |
|---|--:|--:|--:|--:|--:|
| The worst calm minute before the fault | 0.86 | 0.66 | 0.48 | 0.73 | 0 |
| The minute in which the site goes | 8.5 | 10.3 | 9.8 | 7.4 | 28 |
| The worst other minute without it | 0.81 | 1.4 | 0.66 | 0.97 | 0 |
| The worst calm minute after its return | 0.43 | 1.4 | 1.5 | 1.2 | 1 |

The limit of the second row is the 8.7 s in which a tablet notices. 57,000 tablets moved within ten seconds, and a survivor used under two of its cores. A live tablet took 36 kB, and an idle one carried 39 kB an hour.

**The run still counts as failed,** for 87 tablets that "ended behind". They had been up to date for 100 s after the window. The simulator then stopped the fleet one tablet at a time, and judged each when its turn came.
One server, whose machine lost half of its time to other tenants, was late with heartbeats while its 15,000 tablets hung up, and the 87 were on their way to another. The simulator now takes every tablet's state at one instant.

## The fourth question

Was it the machines? And what do a waiting room, paused live replies and steady leaders gain? One preparation of `storm-day` is played twice on servers with four real cores: with d97795aa, and with those changes.

## Its answer: it was the design, and the storm now ends

Two plays of one preparation on seed 1, for 196 core-hours. No tablet kept a SQLite copy. The second had a [waiting room](holding.md), paused live replies, steadier leaders and cheaper live passes, as branches merged on d21e4f36.
It was also pinned to other cores, since the first play's carried the machine's interrupts. So about a tenth of its gain is CPU, and the plays do not give each change's own.

| | 5: d97795aa | 6: with the changes |
|---|--:|--:|
| Cores that the six survivors got in all, from 90 to 120 s | 16.3 | 17.7 |
| Failed tablets | 6,632 | **0** |
| Regions not checked in full, and broken promises | 1, and 0 | 0, and 0 |
| Ordinary reconnects, p99 of the worst minute (mark: 15 s) | Failed | 28 s |
| Live changes and dispatches (15 s) | 174 and 160 s | 49 and 52 s |
| Live tablets' calls (15 s) | 95 s | 9.9 s |
| Bulk (120 s) | 200 s | 34 s |
| The worst calm minute (2 s) | 41 s | 1.3 s |
| New connections from 60 to 300 s | 1,317,000 | 447,000 |
| Elections | 110 | 32 |
| The servers' CPU over the run, s | 8,750 | 6,700 |

More cores on the machine changed nothing by themselves: **a wrong guess.** In play 5 the site's return was a second storm, since its replicas needed whole snapshots, and 266 fetches of them failed.

### The table for play 6

The limits are as above. The survivors' work did not fit between 81 and 140 s, so what counts is which of it went first.

| Those that began from 60 to 120 s | Half, s | 90% | 99% | The last |
|---|--:|--:|--:|--:|
| Ordinary tablets: the wait | 2.4 | 18 | 24 | 52 |
| The server's time for the receipt, once let in | 1.1 | 3.3 | 6.2 | 15 |
| The wait of those that came from 60 to 70 s, with ten servers | 0.45 | 2.0 | 5.3 | 52 |
| New tablets: the wait | 2.5 | 16 | 21 | 34 |
| Returning tablets: edits acknowledged | 10 | 27 | 44 | 70 |
| Live tablets: a change's wait | 4.3 | 23 | 48 | 85 |
| A call's wait | 1.3 | 3.4 | 6.5 | 12 |
| Those that lost their server from 85 to 90 s: until they are live again | 2.3 | 6.3 | 11 | 21 |

| One survivor's CPU from 84 to 125 s, with what each part calls | % |
|---|--:|
| Finding records, and deciding | 19 |
| Planning replies, of which 8 is building snapshots | 14 |
| Sending them | 8 |
| Handshakes | 9 |
| The collector | 7 |

**Why the last were last.** They stood in the waiting room while bulk downloads ran: the nodes sent 17,000 to 19,000 snapshots a second, and new tablets were current as soon as ordinary ones, though they may take eight times as long.
Live tablets got a notice within 3.2 s, so delivery was not what changes waited for. By reading, they waited to be uploaded: the places for large commits were full from 75 to 150 s, and a dispatch shares its request with the back office's other writes.

## The fifth question

Does `connected-day` pass on two new seeds, and what does `storm-day` wait for once bulk downloads are put off? The three runs share one cluster, and each has a seed that no tuning has used.

## Its answer: the connected day passes, and the storm day is two times off

The three runs took 310 core-hours, and each was played once. In all of them every region was checked, no promise broke and no tablet failed. Servers were pinned to four cores of eight, and had 32 GB, of which they used 7 at most.

| `connected-day`, p99 wait in seconds | Mark | Aim | Seed 3, on 626bed36 | Seed 4, on 6c507b0e |
|---|--:|--:|--:|--:|
| Reconnects, with the fault | 15 | 3 | 1.8 | 2.2 |
| Changes, dispatches and calls, as the site goes | 15 | 10 | 6.5 | 6.3 |
| The same in other minutes with the fault | 15 | 3 | 1.2 | 1.3 |
| All in calm minutes | 2 | 0.5 | 0.97 | 0.92 |
| A live tablet's memory, kB | | 20 | 58 | 60 |
| An idle one's link, kB an hour | | 50 | 48 | 43 |

Without the site, each survivor of seed 4 had 26,000 to 31,000 live replies. It used 0.8 to 1.2 cores, and 2.0 to 2.8 in its busiest ten seconds. Its socket workers come on top. Memory for each tablet was 36 kB on seed 2, and the rise is not traced.

| `storm-day`, p99 of the worst minute in seconds | Mark | Play 6 | 7: seed 5, on 39dcf195 |
|---|--:|--:|--:|
| Ordinary reconnects, the worst cohort | 15 | 28 | **56** |
| Those that came from 60 to 120 s, all cohorts: half, 90% and 99% | | 2.4, 18, 24 | 3.5, 14, 53 |
| The same without one machine's tablets | | | 3.3, 14, 24 |
| Live changes | 15 | 49 | 30 |
| Dispatches | 15 | 52 | 20 |
| Calls | 15 | 9.9 | 14 |
| Bulk | 120 | 34 | 77 |
| The worst calm minute | 2 | 1.3 | 2.2 |

One of play 7's forty machines for tablets ran up to 15 s late. It had 1,163 of the 1,233 ordinary tablets that waited over 30 s, so the 56 s probably overstate the servers' part. The run is still a miss without them.
Seed, machines and build all differ from play 6. Putting bulk off seems to have helped the uploads, and not the ordinary tablets' p99.

### What stands in the way

1. **The work from 81 to 125 s does not fit.** The survivors got 17 to 18 cores of their 24, and two of them lost 14 to 29% of their time to other tenants. Those two turned away most of the dials. A tablet that is held does not move to a node with a shorter queue.
2. **Deciding is the largest part:** 21% of a survivor's CPU from 88 to 110 s, half of it finding records. Handshakes take 12%, of which 5 is the hybrid key exchange.
3. **Snapshots are still built at the peak,** for 6%, while bulk is put off. They are probably for ordinary tablets of hot regions.
4. **A dispatch shares requests and slots with the back office's other writes.**
5. **Raft does not go first** in a node's run queue. [One design](raft-goes-first.md) did not shorten the tail.
