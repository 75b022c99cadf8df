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
