# Regrouping outran a link that kept dropping

**Found by** the model that fixed [moves-starve-later-groups](moves-starve-later-groups.md).

**How it shows.** A new tablet needs 100 kB in ten groups. Its link drops every 20 kB, of which under 4 kB reach its store. At each drop, three small records change places. One run of each:

| Also at each drop | Connections until the sync ends | With 3 kB more of writes each time |
|---|--:|--:|
| A trim | 24 | 122 |
| A split or a merge | 24 | Over 200 |
| Both | Over 200 | Over 200 |

Nothing is lost or shown wrongly. So [thinned snapshots](../thinned-snapshots.md) have dealt with trims alone.

**Cause,** from a trace of the second row with writes. A begun snapshot is given up when its group is merged with one that the tablet lacks. The summary that would save its bytes takes two connections, and by then the new group has been closed too. The stages of closed groups stay, and crowd each request.

A trace of the third row showed two more causes. A thinned snapshot's chunks held 8 kB, which is more than a connection carried, and a begun chunk is lost when a record before it changes. And by the 200th connection the tablet had 195 stages, and a request of 20 kB.

**Fix.** A thinned snapshot's chunks start at 1 kB and grow to 8. Before a summary, the tablet drops the stages that later ones cover.

| Also at each drop | Connections until the sync ends | With 3 kB more of writes each time |
|---|--:|--:|
| A trim | 24 | 36 |
| A split or a merge | 25 | Over 200 |
| Both | 33, and 42 on another seed | Over 200; with 1 kB, 109 |

**Cost.** The first 16 kB of a thinned snapshot compress less well. Not measured. One that a node of 0.5.0 began takes one more summary.

**Failed try.** Asking for the finer summary sooner, once a thinned snapshot had been given up. It saved one connection of 33.

**The rest** was writes that take most of what the link carries. A merged group exists only from its merge on, so the link had to carry every change.
With [goals](../goals.md) the planner goes on with the closed groups, and the last case ends after 23 connections, as many as on a quiet table. That does not help once a trim by hand has taken their snapshots.

**Test.** `TestASyncEndsWhileARegroupingFollowsEveryDropToo`, with and without the writes.
