# Large clusters: `_fleet`, reads and shards

**Problem.** On eighteen servers the busiest used three times the CPU of the least busy, and `_fleet` was suspected: every reconnect reads it, and it lies on five nodes.

**The suspicion was wrong at that size.** Eighteen processes of 0.1.0 on seven shared cores, with `shift-change` at scale 0.06 in 60 s and no faults, used 3.1 to 4.7 CPU-s each: 1.5 times.
Serving tables to peers was at most 0.5 s of any. Handshakes ran from 0.23 to 0.59 s, which points at the leaders: 64 shards on eighteen nodes are three for some and four for others. Machines of half the speed would make the rest.
With the reply cache and the same 64 shards, it was 3.1 to 4.6, and serving peers fell from 5.0 to 3.2 CPU-s in all. One run each.

**Shards.** On fifty nodes, 64 shards give a node one leader or two, and six or seven of the data's replicas. The default is now eight for each node, so leaders and replicas differ by at most one or two.

| Run | Shards | Least to most CPU-s of a server | p99 on servers |
|---|--:|---|--:|
| Scale 3 on fifteen machines, with the kills, `ded34fc` | 120 | 218 to 344 | 0.48 s |
| Scale 0.03 on fifty processes of one machine, with the kills, `467577b` | 400 | 2.2 to 3.4, and one at 5.1 | 0.20 s |

The one was probably the meta shard's leader, which gathers fifty reports every two seconds. More shards give a node more peers to replicate to; 64 against 400 at a full load was not measured.
At that tiny load a server used 5% of a core, and heartbeats were 7% of that. Telling peers of its CPU was 11%, so a node now speaks only when its share changes, or every 1.5 s. Idle stream connections were bounded for each peer, which on fifty nodes
allowed 6,000 files; they now share one bound.

**`_fleet` still grows with the fleet,** at 800 calls a second for each holder at scale 10's peak. Two ways serve it from every node:

| | Non-voting replicas | Kept replies, with a shared check |
|---|---|---|
| Serves | Any request | Requests that repeat |
| A write costs | An entry on every node | One fetch for each node and popular request |
| Relays | Would need disks | Stay without state |
| Beside 0.1.0 | An old leader promotes or removes the learners | The check fails, and the table is passed through |

Only the second was built; the last two rows decided it. At scale 3, one server that lacked `_fleet` sent it 24,879 times from memory and fetched it 56 times.
It does nothing for a storm region, whose tables change between any two requests. That would need log blocks cached on the node, and the plan made there.

A reply is kept against its table's stamp, not its shard's index, or any write to the shard's other regions would void it. Its position is raised to the checked one, because a tablet refuses a table that is older than its own receipt.

**Which holder.** Other tables went to a random holder, so five nodes cached each region. They now go to the leader, which serves the region's own tablets anyway. The effect on cache misses was not measured apart.
