# An aged cluster

**Problem.** After five weeks of shifts, CPU, memory, disk and groups should be within 1.2 times the first week's. The first run of `sim age` had disk at 1.62.

**Method.** `grouplog sim age scenarios/storm-region.toml --scale 0.004`: 240,000 records, 480 tablets, five servers with the default memory. One run for each row, at a load average of 65 to 230 on 32 cores.
Each figure is the median of days 33 to 35 over that of days 5 to 7, for the largest server. Copies of one server's store were counted by kind of row, and its heap was profiled.

| Each row adds a change | CPU | Memory | Disk a record | Groups a record |
|---|--:|--:|--:|--:|
| As first run, on an earlier build | 0.57 | 1.02 | 1.62 | 1.03 |
| The simulator's office resolves the conflicts | 1.18 | 1.44 | 1.31 | 1.04 |
| A trim drops the group's cached log | 1.03 | 1.26 | 1.23 | 1.05 |
| An erasure empties the caches of records and zstd snapshots | 0.51 | 1.27 | 1.20 | 1.05 |

That failed the check, for memory and by a hair for disk. [Larger and longer runs](#does-it-level-off) followed. The last two changes do not touch the disk, so the spread from 1.20 to 1.31 is noise, as is the CPU's.

## Disk

The suspects were receipts, the places of deleted records, old models, and waste in segments. None grew. Conflicts did: 5,000 rows on day 4, 9,000 on day 7 and 20,000 on day 14, some from the first day.
The simulator's office decoded the list of conflicts into a struct without tags, with a decoder that matches names by case. It saw an empty list and resolved nothing. The servers were right to keep them. The report now counts the resolved ones.

| One server, kB, in the second run | Day 7 | Day 34 |
|---|--:|--:|
| Places | 2,355 | 2,343 |
| History | 3,015 | 3,501 |
| Groups and models | 428 | 368 |
| Receipts | 52 | 43 |
| Conflicts | 39 | 0 |
| Segments | 18,805 | 21,328 |
| Raft log | 3,100 | 2,068 |

What remains has three causes, and none is a leak:

- Day 34's week of log still holds a day of the hot area. On day 35 the same server's segments were 19,280 kB, 1.03 times day 7's; in the last run, 1.11.
- The check's baseline is day 6, when the log holds six days of its seven. A day is about 5% of the disk.
- The disk is measured just after the trim, which is when an erasure copies segments. At this size one segment is a third of the store, so a day's figure can be 10 MB higher. An erasure then copied 16 segments at once, whatever the store's size.

Comparing days of equal log, at rest, would be fairer. The check was left as it is, since it had just failed.

## Memory

A group's cached log gave up its older half only past 128 KiB, which few groups reach. So the cache kept every version that had been read, trimmed or not: 32 MB of an 80 MB heap on day 30, which the collector's slack multiplies by four.
The cache's bound held, but deleted values outlived the log's retention there. A trim now drops a cached log that begins with swept versions, and it then held 2.5 MB.
Cutting off only the swept part would save reading the rest again, but the trim has just read that log to compact the group.

The cache of records that are slow to find then held 3 to 9 MB, deleted records among them. Emptying it at each erasure ends that, and gained nothing that this run can show.
Peak resident memory swings between 270 and 430 MB from day to day, in a budget of 3.5 GiB. Its weekly means from the second week were 350, 330, 378 and 393 MB. That run could not tell whether it was a trend.

## Does it level off?

It does, but **the check still fails for disk above the smallest scale.** Its limit, days and measuring points are unchanged. These runs each had an 8-core machine to themselves, and the public records.

The first try at scale 0.02 never finished day 1. An erasure rewrites the whole database, and there it took longer than its sped-up period of 7 s, so the servers were never quiet. The period now grows with the records, as a played day does.

| Scale | Segments copied at once | Days | CPU | Memory | Disk a record | Groups a record |
|---|---|--:|--:|--:|--:|--:|
| 0.02 | 16 | 35 | 0.93 | 1.18 | **1.31** | 1.03 |
| The same run | | 63 | 1.07 | 1.14 | **1.24** | 1.04 |
| 0.004 | A sixteenth of the store | 35 | 1.04 | 1.02 | 1.18 | Under 1.2 |
| 0.05 | A sixteenth of the store | 35 | 0.96 | 1.03 | **1.25** | 1.03 |

The weekly means show no trend after the first week:

| Week | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Disk bytes a record, at 0.02 | 100 | 157 | 154 | 147 | 158 | 153 | 149 | 157 | 147 |
| The same, at 0.05 | 106 | 157 | 150 | 166 | 156 | | | | |
| Resident MB, at 0.02 | 512 | 588 | 600 | 569 | 619 | 612 | 539 | 561 | 581 |

- **Memory is level.** One server's live heap was 218 MB on day 6, 221 on day 20 and 217 on day 34.
- **The first week is not a steady state.** At 0.05 the log adds about 10 bytes a record each day, and is full only on day 7, at 137. The check's baseline is day 6's 125. Against day 7, the last days are at 1.14.
- **The rest is dead space.** Nothing is trimmed in the first week. From then on each day's trim replaces most snapshots, and a segment is copied only when a quarter of it is dead. The lowest later day was at 135.
- **One cause was the product's.** Sampling the folder every 2 s showed an erasure adding up to 55 MB to a store of 145, since it copied every segment before it removed one. It now copies a sixteenth of them at a time. The runs are too few and too noisy to say what that gained.

Two ways to pass were rejected. Measuring after an erasure would hide space that an operator must have. Copying segments at a tenth dead, not a quarter, would triple the bytes copied for each byte freed, to save about a tenth of the disk.
The sizing guide allows 1.3 times a copy instead.

## Large records on a small budget

Three nodes with `--memory 512MiB` took 1 MiB records from 24 writers for 45 s, while one node was slowed, one frozen and one cut off. In three runs the largest peaked at 483, 508 and 593 MiB.
The suspect was a zstd encoder for each core, but those were already pooled. At the peak of 508, scans for regrouping held 54 MB, and compactions had made a third of all allocations.
Both ran on a share of the machine's 32 cores, whatever the budget. `Store.Parallelism` now allows one core for each 128 MiB, which changes nothing on four cores with 512 MiB or more.
Five runs then peaked at 473 to 498 MiB. That leaves too little margin for a test that must never fail by chance, so there is none.
