# Folds, memory and disk

All runs are single, on eight cores of a busy machine that servers and tablets shared. Differences under 20% are noise.

## Where a storm of snapshots spends its CPU

In `return-after-21-days` at 0.02, folds took 31% of the servers' CPU, and three quarters of that was zstd. Encrypting and writing to the socket took 10%, which is 2.1 CPU-ms a megabyte
and cannot be avoided. Reading chunks took 6%, and writing retained snapshots down again every two seconds 5%. In `first-sync` folds took 37%, and the socket 7%.

Chunks of values like the scenarios', 400 bytes each, and of a program file as a stand-in for structured bytes:

| Encoder | Values: size, MB/s | Program: size, MB/s |
|---|--:|--:|
| zstd's default | 0.369, 203 | 0.458, 90 |
| **zstd's fastest** | 0.370, 464 | 0.491, 176 |
| S2 | 0.379, 1,842 | 0.619, 559 |

S2 would add 2.7% to the slowest tablets' wait, which counts for more than CPU. So chunks of raw bytes take zstd's fastest level, and text keeps the default. Sending a longer tail in place of a fold was left out for the same reason.
A split also made each replica fold the parent and then its children. The children are now folded straight from the parent's log (4a9384b).

**The surprise.** After those changes the scenario cost more: 28 and 34 CPU-ms, against 24. A third of the profile was in clearing and copying memory, that is, in page faults on a heap that was allowed to grow fourfold.
With `GOGC=100` it cost 19.3, in 0.94 GB for 1.55, and the wait on servers fell from 2.2 s to 0.22. [Small heaps do better at 300](reconnect-cpu.md), so the setting now follows the live heap.

**The gain did not hold.** Three later runs cost 26.5, 24.9 and 27.2 CPU-ms, so the 19.3 was partly a quiet moment. `first-sync` went from 30.9 to 29.8, although its profile shows zstd at 15% for 26%, and folds at 30% for 37%.
What is certain is the memory: 0.9 GB for 1.3, and 476 MB for 763. The simulator filled the cores in the 12 s window, and ordinary tablets waited 0.5 to 1.0 s on servers. In a 36 s window they waited 0.15 to 0.18 s.

## The budget

The runtime's limit was the whole budget, so a server of 537 MB reached 570 and 578. The limit counts neither the program's text nor, with cgo, the database's cache. It is now the budget less what is measured to lie outside it, less a tenth.
At the same budget a build with cgo then peaked at 494 MB, and `shift-change` with a wiped server at 492.

`shift-change` at 0.08 then showed a worse fault. Each server had 2.1 GB on disk, 1.1 GB of it the store. A loop dropped the servers' files from the page cache five times a second; no memory cgroup was used.

| `--memory` | | CPU-ms a reconnect | Wait on servers, p99 | Largest server |
|---|---|--:|--:|--:|
| 2 GiB | Page cache left alone | 7.3 | 0.12 s | 798 MB |
| 112 MiB | Fixed caches and limit | 64.6 | 60 s | 446 MB |
| 200 MiB | Caches shrink, the limit stays half above the live heap, and requests are counted | 45.9 | 53 s | 310 MB |
| 200 MiB | The same, and a ring of the pages last read | 45.5 | 55 s | 292 MB |
| 200 MiB | Without the ring, and with no limit on the heap | 20.2 | 17 s | 513 MB |

Once the live heap met the limit, collecting took over half the CPU, requests piled up, and they needed more memory still. A small node also admitted 272 MiB of them. The third row's changes bound the damage but do not cure it:
a process needs about 60 MB before any cache, and at this rate the eight cores were full. The ring was a wrong guess, that the cache's admission made each group read its table's pages again. It was not kept.

**So data ten times larger than memory costs 6.3 times the CPU, or 2.8 times with room to collect. The aim is 1.5.** The small budget overstates that, but the largest part is real, and is 16% of a profile at scale 1 too:
reading pages. A checkpoint gives each table a page of its own, so the less memory there is for each table, the more and smaller pages a reader must fetch. Merging a table's small pages seemed the cure, but [it was not](cold-reads.md).

## Disk

One server of `shift-change` at 0.02, for each starting record:

| | Bytes |
|---|--:|
| Chunks, of which 175 are the values' random bytes | 190 |
| Their indexes | 13 |
| Place rows, compressed in the last level (20 before), an estimate | 6 |
| Twelve hours of log, and as much again for the storm | 32 |
| Deleted values not yet reclaimed | 21 |

The Raft log added up to 0.95 GB at any scale. That comes to about 17 GB at scale 1. A node now keeps 384 MiB less of that log while no member is away, which was not measured at scale. The store now allows 1.5% of it once deleting has died down, and 10% before. The goal of 14 GB is below the live data and the Raft log together.
`return-after-21-days` is larger because it keeps seven days of log, 388 MB beside 304 MB of chunks at 0.02. Replaced snapshots and the storm's own log added 4% to its store.

## A record that had been large

`TestRepeatsOfALargeConflictStayWithinMemory` now and then took a node of 512 MiB to 13 or 17 GB. A heap profile, taken by a watcher as the node passed 1.5 GB, showed why.
A snapshot had been built between a put of 3.8 MB and the patch that made the record small. Reading ahead judged the group by its present size, and counted each result by its length, while the result kept memory of the old size.
A group now counts as large if its snapshot is, and a result that has shrunk is copied. The wrong guesses were shared receipts, a leak in the database's cache, and someone's unfinished change.

A node of 256 MiB later reached 258 on starved cores. Leaving 128 MiB outside the heap, in place of 116, took the peaks of the ten tests with huge records from 206-227 MiB to 193-207, in one run each on cores that were not starved.
With twelve busy loops and three such tests on four cores, 36 runs of a hundred reads of a large record peaked at 201 to 243 MiB. That did not repeat the excess, but leaves too little margin to rule it out.
