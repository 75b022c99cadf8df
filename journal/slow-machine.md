# One slow machine

**Problem.** On separate machines, one server sat near 90% of its CPU for minutes while the others were near half, and the p99 went to 35 to 68 s ([scale](scale.md)). Placement counted bytes, which are the same on a slow machine.
A tablet's list of nodes is hours old, so nothing that the cluster decides during a storm changes where it connects.

**What can move.** A saturated server at scale 1 spent 31% of its CPU deciding uploads, 18% planning replies, 12% applying entries and 9% on handshakes (one 6 s profile of 0.1.0, in the 60 s window).

| Lever | Moves | Costs | Built |
|---|---|---|---|
| Hand over leaders | Deciding | A hop for each upload, and cold lookups | Yes, within seconds |
| Pass reads to a peer | Planning | The bytes cross one more connection | Yes, within a second |
| Leave the node out of majorities | Its delays, from everyone's commits | Nothing | Yes |
| Send the tablet on | All but applying | Two round trips on a slow link | [At the door](overload.md), once the queue is longer than that |
| Move replicas | Applying | Gigabytes, mid-storm | No |

**The signal** is the share of the cores that was not idle, or the process's own share if that is larger. Saturated machines read about 0.9, and in the profile above the server itself had only 2.2 of four cores.
Waits for a core would not do: the server keeps to few cores on purpose, so its goroutines wait at any load.

**Result.** `shift-change` at scale 0.06 with even arrivals in 36 s and no faults. Four servers had half a core each, and the fifth shared one with four spinning processes, which left it about what its share of the work needs.
The machine was shared, and the runs alternated. Waits are the p99 on servers, of all tablets.

| Build | Wait, s | The slow server's CPU-s | CPU-ms a reconnect |
|---|---|---|---|
| `d09c90c`, before | 2.22, 5.17 | 7.0, 7.9 | 6.7, 6.9 |
| `7e4e4cf`: leaders and reads | 1.75 | 6.4 | 7.8 |
| `467577b`'s change, with every node feigning to be idle | 2.60, 1.38 | 7.2, 7.5 | 7.0, 6.3 |
| `467577b`'s change | 1.05, 1.16 | 6.3, 6.6 | 7.0, 6.7 |

With a quarter of a core, the scenario's kills and a 45 s window, `7e4e4cf` was worse than before: 0.95 s against 0.79, at 9.6 CPU-ms against 8.1. That run was not repeated on `467577b`.
The gain is small because this data fits in memory: planning was a tenth of a healthy server's CPU, and passing a read on costs the busy node over half of that. It should be larger at scale 1, where it has not been compared.

**Wrong guesses.**

- *Reads chosen at random.* A table is first tried ahead of the receipts, and usually found too long. The second try then went to another node, and both read it cold. That is the likely cause of `7e4e4cf`'s extra CPU. A region now keeps to one peer.
- *Bytes show demand.* With all five servers saturated (`ded34fc`, the 60 s window), they came to lead between 5 and 25 shards each. A node that leads few shards serves each faster, so they look heavier, and any spread passes for even.
  Rates are now levelled while most nodes are saturated. A model of that feedback fails without the change; it has not been confirmed on the machines.
- *A new balancer may start afresh.* It would hand the slow node its leaders back whenever the meta shard's leader died. It now infers the ballast from where the leaders are.

**Ballast, not capacities.** Dividing each node's load by an estimated speed needs to know how much of its CPU follows its leaders, which changes with the caches. Ballast only needs the sign: add while short, hold while loaded, take off slowly.
In a model with noise of five points, a machine of half the speed is under 75% after six seconds, and at most two leaders move in ten steady minutes (`ballast_test.go`). The other was not built.

**The usual leader in `Hello`.** Replies used to name the present leader. A tablet that synced during a hand-over then went to the stand-in at its next shift, so one storm's imbalance would have been copied into the next.

**Checking it.** Nodes on one machine never pass work on, so `sim chaos` would not have covered this. With nodes that feign their CPU, six seeds held every promise. With the peer's wait for the index taken out, three of the same six broke P6.
