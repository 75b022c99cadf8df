# Busy regions

## Their live readers

**The problem.** In a storm day at full size, planning live changes took 14% of the servers' CPU. Readers need different places, so nearly each was an audience of its own. Each went through the planner, with its request decoded, cloned and encoded again, up to forty times a second.

**The floor** is one read of a table's new entries for each node and pass, and a copy and a write for each reader.

1. **Changes gather by region,** in a leaky bucket: three at once, and then one for each 0.2 s, or up to 1 s as the node's CPU fills. The pause used to be the whole shard's. A busy node also polls its leaders less often.
2. **One plan for a union.** The last pass has left all readers at the same version of each group. So a pass plans for one device that holds all their groups, and cuts each one's parts from that. The planner names every group's digest, which gives each reader its own sum. A reader whose group has split is planned alone.

One node on two cores, 760 tablets in four regions, four tables of 16 groups each, 2 to 8 places a tablet, and 400 edits a second in each region for 9 s. The machine was overloaded. Old and new took turns.

| CPU-s | Before | Gathering alone | Both |
|---|--:|--:|--:|
| Passes | 10.4, 9.6, 10.5 | 4.2 | 1.2, 1.1, 1.0 |
| Senders | 2.2, 1.9, 2.0 | 0.9 | 1.1, 1.2, 1.0 |
| The whole node | 17.1, 15.3, 16.7 | 11.3 | 7.3, 6.7, 6.3 |
| Groups that the tablets committed, thousands | 534, 469, 494 | 323 | 418, 405, 353 |

The old node was saturated, which gathered for it. For each commit, the union alone takes a pass from 13 µs to under 3. What is left is mostly maps and the writes themselves. The price is delay: up to 0.2 s in a busy region, and up to 1.2 s on a busy node.

**At full size this gained less:** live planning was still 10% of an overloaded node's CPU, with two and a half times the readers. [The pass has since been rewritten](storm-cpu.md).

| Not built | Why not |
|---|---|
| A second planner that reads the log directly | It would repeat models, successors and encodings, and need a protocol of its own for shards that the node lacks |
| Updates that point into the union's reply, with no copy | One stalled reader would keep hundreds of whole replies in memory |
| Gathering for over a second | A reader's share would outgrow its queue of 64 KiB, and each would then need a round of its own |

**A change too large to share is still slow.** One of 100 kB to 10,000 readers cost 0.8 to 1.1 CPU-ms each, and reached them in 4.5 to 6.8 s at p99, on two cores. Planning is under a tenth of that, so sharing it would gain little. A third is sending, and a fifth the turn that each tablet asks for after 64 KiB.
Other writes waited 2 to 5 s meanwhile, but their client shared its cores with the readers. Such rounds still run as interactive work. Try them in a lower [class](priority.md).

## Their reconnects

All of a region's tablets dialled its leader. Now the nodes add up their syncs by home shard, and a hot shard's tablets each learn one of its other holders. The aim was three times the ceiling, and **it was missed.**

`hot-region` at scale 0.02, on ten servers that shared four cores with the simulator, in a window of 20 s. The least count for a hot shard was lowered to 20 for this, since with 500 half of so few tablets sync before it is reached.

| | Before | After |
|---|--:|--:|
| The busiest server, CPU-s | 8.6, 8.8, 7.3 | 5.8, 7.1, 6.0 |
| The idlest | 2.4, 2.1, 2.6 | 2.1, 2.8, 2.2 |
| All ten | 43, 36, 37 | 39, 45, 40 |
| Prepared, MiB | 14, 6, 5 | 29, 25, 25 |
| Hot tablets' wait on servers, p99, s | 2.1, 1.2, 1.4 | 1.7, 2.0, 1.7 |
| The others' | 1.2, 1.0, 1.1 | 1.6, 1.0, 1.4 |

So the busiest server has 1.3 times less to do, or 1.5 beyond the idlest's share, for 7% more in all. The waits are no better, and cannot be while all servers share their cores. The ceiling itself was not measured: that takes a core for each holder, and as many for the simulator.

**Wrong guess: deciding is 8% of the leader's work.** With the look-ahead that each upload's request does, it was about a quarter, and it stays on the leader. And each holder now builds its own snapshots, whenever a group has changed by an eighth, which follows the writes and so does not divide.
By those costs the gain is bounded at about two. More takes the look-ahead on the holder that has the upload, and snapshots that are built once. [The ceiling has since been measured](storm-cpu.md#a-hot-regions-ceiling).
