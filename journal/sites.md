# Sites

**Problem.** Placement knew only zones, so a site with three zones could hold a majority. Nothing knew of distance: a rebuild pulled every shard from its leader, and on a 50 Mbit/s link tablets waited 4 s.

All figures are from four cores of a shared machine, with proxies for the links. They are single runs unless several are given.

## Placement

Copies are spread over sites first, then zones, then by load; so are attachments. With 3+1+1 nodes, five copies cannot survive the large site and three can, so the cluster keeps three. The other choice, two node failures but not that site, is had by naming no sites.
The survivors' load needed no rule of its own: with 4+4+2 nodes and 81 shards, they lead within two shards of each other.

Left open: members change one at a time, so a move within a site gives it three votes of six for a moment. Joint consensus would close that.

## Rebuilds

2+2+1 nodes, 20, 60 and 70 ms apart, on 50 Mbit/s, with 600,000 records and 50 reconnects a second:

| One node is emptied | Rebuild | Reconnects' p99 | With no rebuild |
|---|--:|--:|--:|
| Before | 10.7 s | 4.0 s | |
| From its own site | 2.5 s | 0.61 s, of 124 | 0.44 s, in another run |
| The site's only node, on a later build | 12.5 s | 0.19 s | 0.24 s |

- Choosing the snapshot's source was not enough. A young cluster's logs start at the first entry, so an empty replica is never offered a snapshot. It now asks for one.
- A follower first refused to be a source while it was applying the very change that added the learner. A test that failed now and then showed it.
- A snapshot between sites is paced by the delay that it causes, since a fixed rate would be a setting that is wrong by default. The first rule took 15% off for each late ping. But pings come more rarely as the queue grows, and on a modelled link the queue reached 9 s. With a cut in proportion to the delay, it stays under 65 ms, at 90% of the link's rate.
- Catching up from the log is not paced. A site that returns over a thin link can still fill it.

A rebuilt replica that was redoing a trim refused reads, and then retried itself. It now asks another holder. With three nodes and 800,000 records, the p99 during and after the rebuild went from 2.9 and 1.6 s to 0.33 and 0.35 s, and twelve failed attempts to none. The builds differ in other changes too.

## Elections

The guess was that an election timeout of 200 ms would split votes at round trips of 100 to 200 ms. It does not: in 60 runs each, survivors led after a median of 1.2 s, with one election for each shard, whether or not timeouts grew with the round trip. That rule is only a margin.

## The nearest majority

Barriers ask the nearest sites, and a node that lacks a shard reads it in its own site. `worst-minute` at scale 0.01, with ten servers and a window of 45 s, three runs each in turn:

| | Before | After |
|---|---|---|
| MB between sites | 61, 62, 62 | 43, 42, 41 |
| Receipt wait p99, s | 0.48, 0.47, 0.43 | 0.39, 0.41, 0.38 |
| Worst calm minute, s | 0.86, 0.97, 0.99 | 0.84, 0.88, 0.78 |
| Worst minute, s | 1.31, 1.16, 1.08 | 1.17, 1.18, 1.37 |
| CPU-ms for a reconnect | 12.4, 12.0, 11.7 | 12.9, 12.3, 12.0 |

The worst minute gains nothing: without the largest site, every majority needs both others. The two changes were not timed apart, nor was the cost of a region in three nodes' caches at full scale.

A site gives up its leaders only if its commits take 25 ms longer than the best site's. In that scenario the gap is 12 ms, which is not worth a fifth of the leaders' CPU. Its gain is not timed.

At first that rule moved no leader, which only a whole cluster showed: with site c 140 ms away, its nodes still led 8 shards each. The usual leaders had changed, and only those were tested. But the planner evens out load by leaving shards where they are, and a site without usual leaders always has room.

## The tie-breaker

| Option | Result |
|---|---|
| A witness that keeps only the log | Not built. With 2+2+1 votes, both replicas of one site can be any way behind when the other site is lost. It would have to keep the log without bound, and could send no snapshot |
| A witness that keeps only votes and log positions | Not built. It can say that the survivors lack a write, but not give it to them |
| A whole replica that serves nothing | Chosen. Raft and its proofs are as they were. The price is disk for all records |

- It takes no proposals even while it leads. Nothing could commit without a survivor, and one that has caught up can take over at once.
- A shard has at most one, so that every majority has a node that can lead.
- An attachment needs as many nodes as a majority, which two survivors of five copies are not. The tie-breaker then takes new files, but no repairs, which would bring it every file.
- With a larger site, the files of an outage had all their copies there, and kept them there. Repair now spreads them again.

## Whole clusters

These are single runs of `shift-change` at scale 0.01, with all processes on four cores that others used too. No promise broke. They are from before the mending of the far site's rule, which has so been seen to work only in virtual time.

| Nodes | Round trips, ms | Fault | Elections | Wait in the worst five seconds, s |
|---|---|---|--:|--:|
| 4+4+2 | 20, 140 and 150, and up to 30 more | None | 0 | 1.22 |
| 4+4+2 | 150, and up to 50 more | None | 0 | 1.49 |
| 2+2 and a tie-breaker | 15, 30 and 40 | Site a killed | | 0.30, and 7.62 while the machine's load was 200 |
| The same | | Site a silent | | 1.97 |

The 7.62 s were not traced. In the other such run, the tie-breaker took 1.5 CPU-s, and each survivor 3.4.

## Catching up from the log

[A patch](../bench/experiments/paced-catch-up.patch) sends a returning node its missed entries in pieces of 32 kB, at the pace of a snapshot between sites. Holding back its acknowledgements would not do, since Raft's first burst is most of the backlog. For 32 MB, in virtual time:

| Link | Slowest call meanwhile, without and with | Caught up after |
|---|---|---|
| 4 MB/s | 1.51 s, 0.10 s | 10.0 s, 9.3 s |
| 100 MB/s | 0.24 s, 0.10 s | 1.4 s, 3.1 s |

It has not been through the explorer or the checker. The pacer may also take a receiver that is short of CPU for a full link, which would slow a site's return in a storm: measure that first.
The scrub after a restart does not yield to tablets either, and its cost to them is not measured.
