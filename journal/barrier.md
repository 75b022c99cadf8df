# Barriers: a quorum read, or ReadIndex

**Problem.** Every sync needs a barrier on about three shards. ReadIndex goes to each shard's leader, which asks a majority and then replies: four hops, and up to three different leaders. On a busy node each hop waits for a beat.

**Options.** Both batch all waiting shards and callers into one frame per peer.

- *Quorum read:* ask two peers where their logs end, and wait until that is applied. Two hops, and the same two peers for every shard.
- *Through the leader* (commit f5b71a9, since removed): ReadIndex's message pattern on our frames. It asks only two peers to confirm, so it is cheaper than the library's, which sends a heartbeat to all four for each shard.

**Measured** with `internal/replica/loadtest`: five processes, 66 shards, one 12 s run each, side by side on a shared 32-core virtual machine with a load average of about 140. CPU is the sum over the nodes, idle cost and the load generator included.

| proposals/s | barriers/s | CPU-µs per barrier: quorum | leader | wait p50 / p99, ms: quorum | leader |
|--:|--:|--:|--:|--:|--:|
| 0 | 30 | 1,196 | 1,880 | 0.5 / 6 | 85 / 163 |
| 0 | 400 | 319 | 393 | 50 / 82 | 98 / 166 |
| 30 | 30 | 3,591 | 4,191 | 45 / 123 | 89 / 164 |
| 400 | 400 | 1,308 | 1,345 | 48 / 115 | 87 / 160 |

In the first row the leader's extra messages were enough to make the nodes count as busy, which explains its wait.

**Checking the proof** (it is in [the design note](../internal/replication/replica/DESIGN.md#barriers)) turned up three conditions that the first sketch lacked:

- An answer counts only from a replica id that is a voter in the asker's configuration, and never from a replica whose disk is in doubt.
- A replica can hold a configuration newer than its log, from a snapshot or when it was added. The barrier must also wait for that configuration's index.
- A barrier that has its answers must still start again if the members change before it ends.

Waiting for each answer is the same as waiting for the most up-to-date one, so only that is kept.

**Chosen:** the quorum read. It halves the wait, costs less or the same, and passes on an idle shard while its leader is being replaced. Its price is that it also waits for entries that are not yet committed, so a shard that loses its leader in the middle of a write stalls readers until the election. With the check on the number of answers removed, `TestChaos` fails on all four of its seeds.
