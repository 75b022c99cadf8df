# What a reconnect costs when the data outgrows the caches

**Problem.** In 0.1.0 a reconnect cost 12 CPU-ms at scale 1 and 3.9 at scale 0.1, at the same rate, and 6.3 times more with data ten times the memory.
[The earlier guess](memory.md#the-budget) was that pages of log were too small. It was mostly wrong.

Profiles of a whole storm at scale 1, on five machines with the default memory, had these shares: reading pages 19%, compactions 14.5%, collecting 10%.
Three servers at scale 0.2 with 800 MiB each showed the same on one machine, so the work was done there, with a scratch build that logged compactions, cache sizes and bytes read.

## Merging small pages: built, and taken out

`d416f27` had each replica rewrite a table's last small pages as pages of 32 KiB, whenever few uploads came. It kept the format. Readers with an older view of the table walked again from the new heads.
With and without it, side by side, three servers, CPU-ms a reconnect:

| Scale and memory | Merged | Not merged |
|---|--:|--:|
| 0.1, 400 MiB, three rounds | 5.92, 6.10, 6.06 | 5.94, 6.25, 6.13 |
| 0.05, 160 MiB, once, profiled | 11.81 | 11.86 |

In the second, reading pages fell from 18.6 to 15.4% of the profile, and more compaction and flushing took part of that back.
The pages that matter were not small. Their mean in the cache was 15 KB before and 17 to 19 after, because half of all writes go to one table in four.
What a miss costs is its bytes: Pebble allocates and fills a block, and we copy it. A gain of 0 to 2.5% did not pay for 190 lines and a log written twice, so `864822e` removed it.
It was never tried on a disk with slow random reads, where fewer pages would count for more.

## What did help

**A page was read again for every group.** The cache admits by frequency. When it turned a page down, the table's next group missed on the same page, and when it did not, one tablet's eight groups counted as eight readers.
Now a reply or a batch keeps the pages that it has used (`a89065c`, `26f5408`). For replies alone:

| Scale and memory | With | Without |
|---|--:|--:|
| 0.1, 400 MiB, CPU-ms | 5.92, 6.06 | 8.38, 8.68 |
| 0.2, 800 MiB, with the cache's size fixed: GB of log read, once | 4.04 | 4.40 |

The first comparison at 800 MiB said the opposite, 8.6 GB against 7.0. The runs shared their cores with others, and the governor below had shrunk the caches by different amounts.

**A few deletions rewrote every place.** Pebble hurries a file down if a tenth of its blocks hold 100 deletions each. A third of a storm's place rows are deletions, so a file of 3.5 MB was merged into all 110 MB of places and indexes, for 7 s each time.
Now only blocks that are half deletions by size count, which still covers a trim. Compactions went from 4.8% of that profile to under 1.4%.

**The governor emptied the caches at the peak.** It took a quarter off them each half second while the live heap was too large. But only a collection measures that heap, and at scale 1 one came every five to ten seconds.
So one small excess took them to their least: heap profiles show 520 MB of pages before two servers went down, and 219 MB during it. It now moves once for each collection, by the excess (`5440638`).

**Tables did not fit at 2 GiB.** They weigh 52 MB for each 4,000, so about 260 MB at scale 1, and were allowed 192. They may now take twice that, and pages get what they leave.
This and the governor are likely causes of 0.1.0's 38 s at 2 GiB. That is not proven: with this change and new admission, the run met its aim before the governor was fixed.

**The collector never stopped.** Two small clusters failed to settle, with each idle server on a whole core and 84% of that in marking. The heap's limit was kept at one and a half times the live heap,
but the runtime first takes stacks and the gaps in spans out of it, and a cache that has shrunk leaves many gaps. The floor now counts them (`337bb60`).

## Result

Release and `864822e` in turn, three times, on a machine with nothing else. The host took CPU away in the third round. CPU-ms a reconnect, and the wait on servers at p99:

| | 0.1.0 | Now |
|---|---|---|
| Scale 0.1, default memory | 3.73, 4.27, 4.71; 0.13, 0.14, 2.7 s | 3.97, 4.18, 4.56; 0.13, 0.14, 1.3 s |
| Scale 0.08, 200 MiB, page cache dropped | 23.4, 28.2, 49.8; 5.8, 8.0, 36 s | 13.1, 14.2, 17.9; 0.15, 0.18, 9.9 s |

Where the data fits, nothing changed. Where it does not, the cost halved, and is still 3.4 times that of the first row.
Two earlier rounds at 300 MiB were spoiled by running three simulators on ten cores: both builds collapsed, to 25 to 43 CPU-ms.

**Not built.** Pages in files of our own, read straight into a reply's buffer, would save both allocations. That is an estimated 12% at scale 1, for a new disk format with its own crash safety and reclaiming.
Packing a table's groups into one allocation would save an estimated 2 to 3% of marking.
