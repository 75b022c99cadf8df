# The leader's write path: one region's ceiling, and a storm's cold reads

**Problem.** With one patch in each upload, a region took 91,000 patches a second, against an aim of 100,000. On a region of a million records that had just been loaded, one run in three fell to 70,000 with a p99 of 5 s.
And in the full storm, finding records took 19% of a saturated server's CPU. [An earlier note](lookups.md) has the steps before these. Nothing here changed a format.

**Method.** Three kinds of run, and each misled once.

- `BenchmarkOneRegion` in `internal/shard`: a leader alone on four threads, whose entries take 3 ms to replicate.
- `grouplog sim ceiling` against three servers, which shared five cores with the writers. The machine's load average was 10 to 45, and the writers used nearly half of the CPU.
- The same against five 4-core machines, whose speeds differ by up to a factor of two. Each run makes a new region, so any of them may lead.

## The decider was not the limit

The old profile showed the decider busy for 77% of the time, so that came first.

| Benchmark, thousands of patches a second | 0.1.0 | Less garbage (ded34fc) | Forecasts (0e84aa2) |
|---|--:|--:|--:|
| 12,000 records, 1 patch an upload | 108 | 211 | 219 |
| 12,000 records, 32 patches | 188 | 251 | 229 |
| A million records, 1 patch, two runs | 117, 75 | 126, 104 | 174, 171 |
| A million records, 32 patches, two runs | 106, 114 | 140, 136 | 253, 249 |

- **Less garbage.** History and receipts are encoded directly, an upload has no maps of its own, and blocks are packed into shared buffers: 22 allocations for a single patch, from 34.
- **Forecasts.** What was left was mostly waiting for memory. The callers already read each record ahead, so they now evaluate the edit too. The decider takes the result if the group has not moved,
  or has moved only by the last batch and that did not touch the record. On 12,000 records this gains nothing in the benchmark, whose 8,192 patches in flight keep hitting each other's records.

On separate machines (8e09387), single patches then gave **131,000, 91,000 and 92,000**, and 85,000 with the sender of 0.1.0. That was hardly better than before. In a profiled run at 118,000 the decider was busy for only 34% of the time.

| Guess at the other 66% | Test | Verdict |
|---|---|---|
| A request's first upload goes alone, and the rest wait for a second commit | It now waits up to 10 ms if more bytes are behind it (ce40c78) | 33,000 to 38,000 with 512 in flight, and no change with 8,192. Kept |
| Followers on one core fold while an entry waits | The core governor off | 56,000 to 59,000, within the noise. Not changed |
| The replication beat | An execution trace of the leader | **The cause.** Commits took 1 to 5 ms for half a second, and then 35 to 40 ms each, once the node counted as busy |

A busy node writes every 40 ms, or after 256 KiB. A shard has one entry under way, so any smaller entry waited for a beat. Now a shard with over 2 MiB of entries in a second skips the beat (7ca4047).
That took the three servers from 58,000 to 78,000 with 2,048 in flight, and from 74,000 to 97,000 with 8,192, where their cores ran out. A lower limit for all shards was not tried, because a storm's shards together come near it already.

On another five machines, single patches gave 117,000, 120,000 and 119,000 just before that change, and **188,000, 176,000 and 139,000** with it, at a p99 of 0.13 s.
So the machines, or ce40c78, account for a part of the rise from 92,000. 0.1.0 was not run on them.

**Not built.** Deciding the next batch while one commits would overlap only the decider's fifth of the time. Shorter keys and history in an entry would halve its 135 or so bytes a patch, but need a new format.

The sender also stopped compressing uploads under 96 bytes, which had been a quarter of its CPU. That is a gain in the benchmark's client, not in the server.

## A region that has just been loaded

One local run reproduced it: 34,000 a second, with a p99 of 6.6 s. The import's large groups were split just as the patches began. A child has no snapshot, so its first lookup folded it, which read the parent's whole log into a map: 3.9 s inside the decider.
Children inherited their parent's records only if its lookup had bodies, and the one made to choose the cuts had none.

| Option | Verdict |
|---|---|
| Always keep bodies, and copy them to the children | Every import would pay in memory and in the decider's time. Not built |
| A child holds its parent's lookup | The cache cannot count what an idle child keeps alive. Not built |
| **A child asks the cache for its parent's lookup until it has been folded** | 96,000 with a p99 of 1.7 s, and 117,000 with forecasts |

If the parent's lookup is not cached, as after an election, the child is folded as before. On separate machines (8e09387) the three runs gave 149,000, 177,000 and 152,000, with p99s of 1.5, 1.2 and 0.6 s.
On the other five (ce40c78) they gave 200,000, 164,000 and 168,000, with 0.3, 1.0 and 1.3 s.
What remains of the stall is reading the parent's log once, and summing its records for the split.

## The storm: puts of records that are not cached

A put needs its record's old hash, for the digest. No design was found that avoids the read. A tablet cannot be trusted for the hash, and a row for each record is [the store that lost](store.md).
So an upload of 30 still costs about eleven reads of the database, for its writer's mark, its new ids and its groups' indexes, beside the log pages that its reply needs too. The rest was cut.

Shares of all servers' CPU in `shift-change` with its kills, on separate machines. The second run was at scale 3 on fifteen servers, so it is the same load on each but not a controlled pair.

| | 0.1.0 | ded34fc |
|---|--:|--:|
| Uploads on their leader, in all | 19.3% | 14.4% |
| Reading a group's log into its lookup, with the pages | 6.2% | 1.9% |
| Packing blocks | 1.4% | 0.7% |
| Chunk indexes | 2.9% | 2.6% |
| Places of new ids | 1.7% | 1.9% |

On one machine at scale 0.1, with 700 MiB a server, the same path went only from 14.0 to 12.9 CPU-s, in one run each. There the database's reads are most of it. With 400 MiB the collector took half of all CPU, and the profile told nothing.

**Logs are read in place,** into the lookup's arena. Before, each block was decompressed into new memory and each update went through a map.

**Blocks are packed by an S2 encoder of our own.** The library keeps 32 KiB of tables for each dictionary. Those had a cache of 112 MiB, too small for a leader's 4,000 tables, which now holds lookups. Tablets read the blocks with the library as before.

| Bytes of a block of three records | The library | Ours, matching five bytes (ded34fc) | **Ours, matching six** |
|---|--:|--:|--:|
| Street lights | 333 | 318 | 321 |
| Work orders | 730 | 711 | 710 |
| Storm notes | 1,903 | 1,764 | 1,843 |
| Noise, and text of eight words | 1,199 | 1,389 | 1,212 |

The middle column is from another random sample. With its tables cached, the library is about one and a half times as fast as ours. With a new dictionary every third block it is mostly slower. Trying three candidates for each match gained 1 to 5% in size, took up to twice the time, and was dropped.

**Places are found with a seek.** A get first reads each file's whole Bloom filter, and a file of places has millions of keys. With `--memory 2GiB` those filters took 62 of the servers' 1,890 CPU-s, and 22 of 1,425 in the 60 s window.
After b8b546c, all filters together took 3 of 1,437 s in such a window. The seeks took 26 s there, where the gets had taken 42, but that run had half the records.

**Splits need not wait for a calm moment.** Two runs at scale 1 on five servers had none. The run at scale 3 had 2,952, which with their folds and every look at a table took 24 of 3,870 CPU-s.
On the four servers whose counters were read, those within the window came in its last two minutes. Following the writes cost more than that, 0.7%, so a table's small writes are now looked at together.
