# The data path with cold caches

**Problem.** After [the redesign](segments.md) a reconnect was four times its floor, and no item of the profile was large. Yet a record that decodes in 1.3 µs in a loop took 8 µs in a storm.
A region's next tablet comes seconds after its last, by when its model, its groups and the runtime's free memory have all left the processor's caches. The existing benchmarks looped over one table, and saw none of that.

So `BenchmarkReconnect` in `internal/lab/datapath` writes over 64 MB before each reconnect. Its profile has the same shape as a running server's, and one trial takes ten seconds in place of ninety.

    go test ./internal/lab/datapath -run xxx -bench Reconnect/cold -benchtime 300x -cpu 2 -records FOLDER

The machine was shared, and the same binary varied by 40%. Applying an entry is untouched by these changes, so each step is given as a multiple of that, which varied by about 5%. One unit was 100 to 160 µs.

## One shard's work, a change at a time

Medians of four or five alternating runs on the three public files. Each row has everything but the change named.

| | Decoding | Deciding | All | Allocations |
|---|--:|--:|--:|--:|
| 0.2.0 | 2.34 | 9.3 | 14.4 | 2,080 |
| **All changes** | **1.46** | **7.1** | **11.1** | **862** |
| Without parsing edits into arrays | 2.37 | 7.0 | 12.0 | 1,944 |
| Without the arena for an upload's records | 1.47 | 8.0 | 12.4 | 970 |
| Without prefetching | 1.41 | 7.9 | 12.0 | 862 |
| Caching a record after four patches, as before, and not eight | 1.50 | 7.3 | 11.4 | 869 |

- **Parsing.** The protobuf library makes five allocations for a field. `wire/editlist.go` reads the usual parts into seven arrays, and gives the library the rest of any message from its first other part on. So a new field needs no change there, and a fuzz test holds the two equal.
- **The arena.** Bodies come in some fifteen size classes, and each class's next span was a chain of misses. The bytes allocated did not change.
- **Prefetching.** A model is 20 to 50 kB, which is read in order in the time of about 40 misses. It is done only for an upload of four edits or more.

**Wrong guesses.** Prefetching a table's groups, all chains of pointers together, looked as promising as the models. It gained nothing for deciding (7.2 with, 7.0 without), for planning (2.26 and 2.24) or for applying. It is `bench/experiments/prefetch-groups.patch`.
The program's text was already in huge pages.

## What only the full fleet showed

These are shares of the servers' CPU in 0.2.0 at scale 1, with all tablets in one minute.

| Work | Share | Change | By itself |
|---|--:|---|---|
| The database's compactions | 7.1% | Level 0 waits for more flushes | See below |
| Looking up the addresses of log pages. A table's half day is about 24 pages of 700 bytes, and a reconnect read 28 | 3.3% | One scan gives 32 addresses | Not measured alone at that scale |
| Looking for a crash's leftover segments, at every start | 1.3% | It waits 15 minutes, unless the disk is nearly full | That share leaves the storm. It is still done once |
| Surveying groups for regrouping, which replayed their logs | 0.8%; 2.8% at scale 0.05 | It reads the snapshot's keys alone | 2.8% to 1.1% at small scale |
| Training models | 0.6%; 4% at scale 0.05 | [Only when it pays](models.md#when-to-train), and more slowly in a storm | There |
| Seeking the row of moves under way, for every batch | 1.2% of a day's history | A flag says that there is none | That share |

Remembering the address of a table's newest page was built too, and taken out: it let an old view read log that had been trimmed, and put it back in the cache. `TestTrimmedLogLeavesTheCache` caught that.

### Compactions

A flush has a few new places from all over the key space. Pebble compacts level 0 after two flushes, and each time rewrites all of the 250 MB below it.
One store was loaded with 60 million places, and given the rows of 120,000 uploads again and again, with three flushes for each such storm. Single runs, in CPU-seconds a storm, of which 5 are the writes and seeks themselves:

| Level 0 waits for | Base level | Each storm | Mean |
|---|---|---|--:|
| 2 flushes | 256 MB | 16, 21, 14, 21, 18 | 17.9 |
| 4 | 256 MB | 6, 19, 16, 16, 5 | 12.2 |
| 6 | 256 MB | 6, 19, 5, 18, 5 | 10.5 |
| 2 | 32 MB | 14, 18, 6, 13, 6 | 11.3 |
| 2 | 16 MB | 14, 15, 8, 18, 18 | 14.5 |
| 6 | 32 MB | 26, 5, 8, 5, 24, 6, 31, 6 | 13.9 |

The two remedies do not add up: a small base level passes places down to the last level twice as often. Eight flushes and the large level were chosen, one step beyond the table. Three more files in level 0 slowed the seeks by 5 to 30%, which is a tenth of the gain.

## The sum, in a running cluster

CPU-ms in three alternating rounds at scale 0.03, and one at 0.1. The new build also has tombstones, a lookup for each create, and shorter waits around faults, which all cost something.

| | 0.2.0 | With these changes | At 0.1: 0.2.0 | With them |
|---|---|---|--:|--:|
| The storm | 4.99, 4.85, 4.66 | 5.31, 4.61, 4.21 | 5.04 | 4.51 |
| Deferred | 1.07, 1.74, 1.61 | 1.08, 0.93, 0.83 | 2.93 | 0.87 |
| The whole day | 31.9, 34.3, 32.7 | 26.1, 22.4, 20.5 | 33.5 | 20.5 |

**The storm's gain, 5 to 10%, is within the noise.** A quarter off one shard's work is a tenth of a reconnect. The day's gain is real, and mostly from training less.
Two other workloads did not move: one region's ceiling (208, 180 and 205 thousand patches a second before; 189, 206 and 203 after), and an overloaded `return-after-21-days` at scale 0.02 (24.4 and 24.8 CPU-ms, one run each).

## Against the first versions

Their simulators play only raw bytes, replaced whole, so that is what can be compared. Each build ran its own, on `shift-change` at scale 0.02 without faults, with four cores for the servers.

| | CPU-ms a reconnect | p99 wait on servers, s | Slowest 1% of all, s |
|---|---|---|---|
| 0.1.0 (79e28d2), in turn on a quiet machine | 4.26, 4.18, 4.15 | 0.12 to 0.13 | 14.6 |
| 0.3.0 | 5.59, 5.24, 5.65 | 0.16 to 0.18 | 14.6 to 14.8 |
| `baseline` (0234aa5), side by side on a slower machine | 14.2, 15.3, 16.1 | 0.20 to 0.38 | 15.0 to 15.1 |
| 0.3.0 | 10.6, 12.6, 12.6 | 0.19 to 0.31 | 14.5 |

**On raw bytes, 0.3.0 takes a third more CPU than 0.1.0.** The causes were not separated. Its tablets now send each edit as an atomic call, a leader reads each record from a chunk in place of a cache of all of them, and several settings that helped only a lightly loaded server [were removed](runtime-tuning.md).
On JSON records, which are the main job, the full fleet's reconnect went from 35.6 CPU-ms to 10.5.

## What is left

| Idea | Estimate | Why not |
|---|--:|---|
| Reuse an upload's arena and arrays | 3% with little memory, through fewer collections | A reference that outlived its upload would silently change a record |
| Read a table's chunks in one call | 0.3%; 3% if they are not in the page cache | It reads four times the bytes |
| Followers load only a table's heads | None | A tablet's second region is anywhere, so every node reads every table |
| Keep models' stored bytes out of memory | 2.5% at `--memory 2GiB` | A read of the database for each model sent |
| A digest that sums fields, so that a patch need not decode its record | 5% | A new format for every tablet |

With little memory the collector is the largest item, at 14%: a collection follows five million pointers, most of them in groups and cached logs, in about a second.
