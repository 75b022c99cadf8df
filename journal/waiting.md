# Waiting that no shortage of CPU explains

## The problem

In [the worst minute](worst-minute.md), the p99 wait was 7 to 27 s while a third of the cluster idled. Long queues waited three times as long as other tablets, and 1.2 s on idle servers. A returning site cost 5 s.
The tablets' records and a timer on each stage of a request showed these causes.

| Cause | Change | Its own gain |
|---|---|---|
| 70% of long queues took a second request, since a call followed a failure or a delete in the upload before. Each request had several commits, one after another | [A wide upload](long-queues.md#wide-uploads) | 1 to 2% take one. At small scale their median wait with a site down fell from 0.60 s to 0.13 |
| A dead leader's tablets chose a holder at random, and so did the election | Each shard has a *successor* in another site, which stands first and which tablets try second | 1.53 dials a tablet with a site down, against 1.65. Forwarding was not counted |
| The largest penalty was a share of the mean load of all ten nodes. With six up, a saturated one kept about five leaders, and elections gave it more | The mean is of the nodes that are up. A node that is short of CPU stands last | Measured with the next |
| A machine that just keeps up and one that is far behind both read 85 to 93% busy | The wait for a core is added, and the balancer runs every 0.7 s while any node is busy | A node that shared its core with seven spinning processes went from 17 leaders to 2 in 3 s. Before, from 13 to 5 in 11 s |
| Once commits took 0.7 s, every node shed, whoever was slow | [A node with spare CPU keeps its tablets](shedding.md#decision) | Not measured alone |
| A returning node took tablets while replaying its log filled its cores | It sends each on once | At full scale the p99 around the return fell from 5.1 s to 1.2 |
| Other nodes' tables were asked for after the commit, and `_fleet` was checked in any site | They are asked for during the commit, and near | In virtual time, 125 ms in place of 170 |
| A check of `_fleet` queued behind single uploads, and was given up after 0.5 s, twice. Each of its requests then asked a peer itself: 1,000 calls a second on one node, in place of 130 | It skips that queue, and a late answer still counts | Found in the run below |

The small-scale figures are from one pair of runs at scale 0.025 in 60 s, on a busy machine.

## At full scale

One run of `3816dccf`, which has all but the last change, and other work on CPU. Three survivors lost 40 to 55% of their time to other tenants.
The worst minute's p99 was 2.54 s and the calm one's 0.38, with 1.13 connections a tablet in the first minute. Nearly all of the tail came in the eight seconds after the loss, when every survivor had a queue in turn.

## The balancer's loop

A model gave six survivors a queue each, a smoothed reading of it, and 55% of their work that stays when leaders go. These are node-seconds of work shed in 40 s. Both columns have the corrected penalty.

| The slow nodes' speeds | Load on a sound node | By the share alone, every 2.2 s | With the queue, every 0.7 s |
|---|--:|--:|--:|
| None | 95% | 0 | 0, with no hand-over |
| 70% | 95% | 9.1 | 0.9 |
| 50% | 85% | 6.1 | 0.3 |
| 60 and 75% | 85% | 9.5 | 1.2, with 129 hand-overs |
| 60 and 75% | 95% | 21.5 | 13.7 |

A fast penalty overshoots. So a node that has room gets leaders back at once while the others are saturated.

## Wrong guesses

- **That load caused the extra elections.** In the run with 87, one survivor was silent for 0.7 s. Each shard with three live copies that counted on it lost its majority, and its leader stepped down.
- **That tablets should prefer a near node.** Its upload would then cross between the sites all the same, and cost a second node's CPU.

## What is left

- Near saturation, the few nodes that may take leaders get too many: one went from 11 to 27 in five seconds, and then had a queue itself. Handing a saturated node two in each round at most was worse in the model: 2.6 and 195 hand-overs, in its fourth row.
- A successor that lacks the last entry loses its election, and the balancer has to hand the shard over.
- A new leader reserves revisions a second or two after it takes over. Until then, an upload with a delete is decided twice.
- Forwarded uploads take no slot on their leader. They show only in its wait for a core.
- A calm receipt still waits for a beat and one commit: about 60 ms at its leader.

## Against 0.4.0

`shift-change` at scale 0.03 with public records, `--full-copies 0 --no-faults`, and five servers on eight cores of a machine that ran nothing else. Each build had its own simulator, and they took turns. The host was contended in the new build's third run.

| | p99 wait on servers, s | A receipt's, s | CPU-ms a reconnect | CPU-ms a day's write |
|---|---|---|---|---|
| 0.4.0 | 0.30, 0.30, 0.31 | | 5.47, 4.35, 5.79 | |
| `7756dd0c` | 0.08, 0.08, 0.08 | 0.07, 0.07, 0.07 | 4.37, 4.42, 5.15 | 3.05, 3.55, 5.95 |

The wait is now about PostgreSQL's 0.07 s, which was measured earlier. The CPU lies within 0.4.0's range, so these runs show no gain there.
