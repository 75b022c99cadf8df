# When a refusal helps

**Problem.** A node sent every newcomer on once its own queue passed half a second. In a storm all nodes have such a queue, so the tablets only changed places.
In [the first full run](worst-minute.md#its-answer), two thirds of the deciding was for forwarded uploads in the first ten seconds, before any fault, and a tablet opened 3.3 connections in the first minute.

## Options

[A model](../bench/experiments/shedding-policies.patch) plays `worst-minute`'s first 90 s against the real admission code, in virtual time. Its costs of a refusal and of forwarding are estimates from the profile, and it leaves out heartbeats and the balancer.
It gave 11.7 s where the machines gave 17.5, so it only ranks. These are the first minute's p99 waits in seconds, with a common queue of up to 20 s.

| Policy | Two slow nodes, commits of 0.5 s | Commits of 0.125 s | And even nodes | Or all a quarter faster | Even, at 58% of the speed |
|---|--:|--:|--:|--:|--:|
| As it was | 11.7 | 7.9 | 2.3 | 1.4 | 46.0 |
| A refused tablet goes back to its leader every second time | 14.4 | 10.1 | 2.5 | 1.4 | 36.4 |
| A fixed queue of 4 to 8 s | 5.6 | 5.7 | 1.9 | 3.9 | 38.0 |
| Shed by the excess over the other nodes' mean queue | 4.9 | 4.3 | 1.9 | 1.6 | 38.5 |
| Only keep a tablet's place when its link drops | 11.8 | 8.0 | 2.3 | 1.4 | 46.7 |
| **Both of those** | 4.8 | 4.2 | 1.9 | 1.6 | 30.3 |
| Both, with an excess of 1 to 4 s | 5.1 | 4.7 | 1.9 | 2.4 | 25.9 |

Going back to the leader was the first guess, and is worse than doing nothing: it keeps a slow node's tablets on it. A fixed longer queue does the same when the others have room.
Keeping the place matters only in a long queue, where over 1% of the links drop while they wait.

## On ten machines

One run each, from one preparation at scale 1, on `c0dd0754`. The run without the change was stopped while one of its twelve records was being written, so both columns count the other eleven, and its promises were not checked.

| First minute | Without | With |
|---|--:|--:|
| p99 wait of the three ordinary cohorts, s | 3.1 to 3.4 | 2.4 to 2.6 |
| That of `long_queue`, s | 9.3 | 7.1 |
| Connections for each tablet | 1.22 | 1.06 |

These machines were only just overloaded, like the model's third column. So its larger gains are not shown.

## What it costs

A node that dies wastes the handshakes of all who wait on it, and each of those costs two heartbeats a second. The first version was tried with ten servers on two cores that other work also used, and **did far worse**: 6,199 of 12,000 tablets failed, against 89, and both clusters had hundreds of elections.
The likely cause is that such nodes are much slower than the least rate that a node assumes, so their queues were several times as long as they thought. The common queue now counts for 10 s at most, and for less on a node below that rate.

That did not cure it. On two other cores each, the build without the change had a worst minute of 54 s, 143 elections and 10.8 CPU-ms a reconnect. With it, 72 tablets failed, and there were 436 elections and 22.7 CPU-ms.
Each trial is one pair on a busy machine, and the cores were not swapped.

## Decision

It is **not in the product**, and is kept as [a patch](../bench/experiments/shed-by-excess.patch), on which the model's applies. It gains a quarter in a mild overload, and may double a severe one.
Why it does so was not found.

The product has a smaller rule, with no messages: a node below 90% of its CPU counts as queued only the syncs that have no slot, since the others wait for its peers. A starved node sheds as before.
Ten servers on two cores, at scale 0.025 in 30 s, finished 7 s after the window with no failed tablet. That is one run, and the one without the rule was void, since the machine was far busier. [Waiting](waiting.md) has the run at full scale.
