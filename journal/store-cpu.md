# The store's and replication's share of a storm, and of a day

**Problem.** Three marks were asked for: a reconnect at a third of PostgreSQL's CPU, a day's write at 0.8 of it, and neither at the cost of the storm's wait. **None of the three is shown here.** This is the list of what was left to take in these packages.

**Method.** Shares are from the profiles of one full-size `storm-day` on ten saturated servers. Nothing below was measured again at that size before this was written.
Local figures are from three cores of a machine with a load average of 40 to 80, where a write cost twice its usual CPU. So old and new ran at the same moment on the same cores, and only their ratio counts.

## The storm

| Work | Share | Change | By itself |
|---|--:|---|---|
| Finding records, mostly for the hot feed | 9.9% at the peak | A cache of edited records, without pointers | See below |
| The database's compactions | 3.9% | They wait for the storm's end, for up to eight flushes or ten minutes | That share leaves the storm, and is still paid later. Not measured |
| A returning node's scrub | None in that run, whose site was only cut off | A tenth of its rate during a storm | Not measured |
| Growing stacks | 3.0%, about half under peers' calls and appliers | Those keep their goroutines | Not measured |
| The collector | 5.5% | A table's groups share a few arrays | See below |
| A stream's end, which was a packet of its own | 0.2%, and the network's share | It goes with the last data | One packet in three of a small answer |

### Records

A record was kept only after eight patches, since [keeping it cost as much as it saved](cold-caches.md): an allocation, a node in the cache's lists, and work for the collector.
Now small records are copied into blocks of 32 kB, with a map from hash to place, and overwritten where they lie. So every record that its group's log has changed is kept.
The oldest block goes first, however often its records are used. That costs a busy record one search for each turn of the cache.

In a profile of `BenchmarkHotFeed`, finding records fell from 6.9 to 3.1 s, and all of reading ahead from 9.5 to 5.3.

| Not built | Why |
|---|---|
| Keep the record as it is after its edit | It would save the one patch that is still replayed, a fifth of what is left. But the version is known only to the decider, which all of a shard's regions wait for |
| A library's cache of bytes | Those that avoid pointers cannot shrink when memory is short |

### Tables

`BenchmarkLoadTable` and `BenchmarkCollectTables`, for tables of sixteen groups, in three alternating rounds:

| | Before | After |
|---|---|---|
| Loading one, µs | 118, 134, 130 | 79, 75, 84 |
| Its allocations, and the objects that stay | 364, 105 | 48, 18 |
| A collection with 20,000 of them, ms | 312, 313, 368 | 230, 158, 269 |

The guess was that a sixth of the objects would take a sixth of the collector's time. But it follows as many pointers as before, and saves only the marking. Fewer pointers would need groups that name their parts by number.

### The queue for a core

A trace of a saturated node at full size had 250 goroutines ready, and a proposal took 276 ms. The runtime runs a goroutine next if a timer or a channel has woken it, and last if the network has.

| Goroutine, and what woke it | Mean wait for a core, ms |
|---|--:|
| A peer's reader, by the network | 43 |
| The log's writer, after an fsync that lost its core, as one in four did | 23 |
| The log's writer, by its timer | 4 |
| A peer's drainer, by a channel; a sender now writes for itself | 3 |

A forwarded write wakes four readers in a row, and a barrier two. So while a node's queue is long, its readers look at their sockets every 2 ms, on a timer, and never wait for the network.
In `BenchmarkCallInACrowd` a call took 99, 71 and 58 ms without that, and 3.5, 4.7 and 3.4 with it. With nine peers it costs 4,500 reads a second, an estimated 2% of one core, and nothing on a node that keeps up.
It frees no CPU. It shortens the time for which a request holds its slot, and keeps heartbeats and votes on time.

## The day

Five nodes at scale 0.005, with 83 writes a second, in three slices of 10 s. CPU-ms a write:

| Change | Without | With | Context switches a write |
|---|---|---|---|
| Peers' sockets skip the scheduler, and the sender writes for itself | 5.71, 6.08, 5.85 | 5.54, 5.73, 5.51 | 49 to 42 |
| With that, no naps | 5.40, 5.08, 5.45 | 5.88, 5.68, 5.99 | 43 to 80 |
| With that, one long nap for each beat; the median wait rises from 46 to 61 ms | 5.40, 5.08, 5.45 | 5.16, 5.01, 5.24 | No change |

The first was kept, and took an idle cluster from 0.100 to 0.077 cores. [It had been removed](runtime-tuning.md), for gaining too little in a storm.
Its price is that the monitor thread, which preempts, may sleep until the next timer or ordinary system call. That is at most a tenth of a second.
An idle node also no longer searches each shard for rows of attachments and reviews every second, which was a twelfth of its CPU, and the database has lost its 100 ms timer.

### The sum

The build before this work and the same with it, but for the readers' polling, ran `shift-change` with its four kills at the same moment.

| | Before | After |
|---|---|---|
| Scale 0.005 in 30 s: CPU-ms a reconnect, most of it the nodes' starts and idling | 26.4, 27.1, 27.6 | 22.4, 22.7, 24.5 |
| The wait on servers in the worst five seconds, s | 0.30, 0.31, 0.35 | 0.23, 0.30, 0.31 |
| The largest server's memory, MB | 196, 197, 201 | 221, 215, 215 |
| Scale 0.05 in 90 s, once: CPU-ms a reconnect | 16.3 | 14.1 |
| The wait there, s. The simulators themselves ran 26 and 29 s late, so it says nothing | 21 | 25 |

A day's write is [about a fifth cheaper](growing-work.md#result) at scale 0.05. PostgreSQL was not run beside these.

### What stands in the way

Each beat wakes all five nodes, since each holds every shard. A node then switches context 26 times: nine for the network and timers, eight for the runtime's monitor thread, six for naps and three for the fsync.
Switching, the monitor thread, naps and the fsync are 37% of a write, Raft and its packets 23%, and applying 5%.

| The review's prototype | It gained | Why it was not built |
|---|--:|---|
| One node leads all shards while the load is light, and senders dial it | 15%, and makes the next two pay | Its loss starts an election in every shard, and the worst five seconds' wait rose from 0.30 to 0.85 s. A storm would begin on one node's cores |
| Entries go at once to a majority only | 4% | A storm's first barriers, and a failover, would find two copies 0.4 s behind |
| Followers apply in batches | 5%, within its noise | Applying is only 5%, and a batch of one shard's entries shares little |
| A beat of 100 ms | 13% | It doubles every write's wait |
| An fsync that skips the scheduler | Up to 12% | A hung disk would hold a core, and stop the collector for all the others |

So the day's mark needs gathered leaders, and the main job comes first.

A reconnect's profile is flat. After these changes, the largest items of the store are building snapshots for tablets (4%), reading chunks (2.5%) and applying (2.5%). No allocation in these packages costs over 0.2% of a saturated server.

## Imprints: not built

An imprint takes 18 bytes for each field: its name's hash, its value's, and two bytes that are nearly always the same. Naming the columns once for each table would leave about 260 MB for a million rows of 32 columns, since the values' hashes do not compress.
To reach 150 MB, an imprint would have to be left out while it equals the record's own fingerprints, and be written when another writer first changes the record. That puts a lookup into every edit of an imported table.
