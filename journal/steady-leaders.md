# Steady leaders under overload

**Problem.** In play 4 of [the storm day](where-the-time-goes.md), six saturated survivors handed shards over 54 to 93 times each, one led 40 while another led none, and there were 118 elections.
The lost site's shards needed about 42 of those. With a site gone, each shard needs all three of its replicas that are left, so every false alarm about one of them stops it.

## The causes

They were traced from the metrics, which were scraped every 5 s, from the logs and from the code. Times are in the window.

| Seen | Cause | Now |
|---|---|---|
| Readings of 0.6 and 0.7 on nodes whose requests waited 250 ms at a gate | The meter dropped the queue below a share of 0.7. A node that gets 2.6 of its 4 cores, on a machine with idle time that is not its to use, reads about that | The queue counts whenever the node is on all of its cores |
| Penalties rose on five nodes of six | Whichever node read low for a second had "room" | Room takes 10 s below 0.9. If under a third of the nodes have it, penalties only fall |
| A node fell to no shards, and had 13 again 17 s later | By reading, its report came after 2 s. It counted as down, and then as returned, with a full penalty | A connected node's last report stands in for 10 s |
| At 90 s, 20 shards lost their leaders at once | Two links to the starved node were found slow, and replaced by detours. For that moment its shards' leaders had no majority, and stepped down | Lateness is excused while either end has a queue. A leader outwaits a replaced connection |
| Four times, "its disk is much slower than its peers'" | In a trace, an fsync took 1 ms, and its goroutine then waited up to 186 ms for a core | A starved node takes 0.6 s off each write before it judges it |
| The lost site's shards were leaderless for over 6 s | Voters stood 120 ms apart, and gave an election 200 ms, while each message took longer than that. With three voters left, any two candidates split the vote | Among starved nodes they stand 0.6 s apart, and wait 2.4 s more |
| Elections among the hand-overs | A vote for the successor put the long timeout back to the short one. A hand-over was cancelled after 1 s. The mark of a starved node came from late timers alone, which go first | One timeout for both. A node with a queue is starved too |
| The starved node's trust in the settings lapsed | Trust lasts 4.75 s from a pull's start, and pulls ran one after another, so two of 2.2 s ended it | Pulls overlap, and may take 3.7 s each |

A site that returns from silence has not restarted, so its replicas took reads at once, and their barriers waited for the catching up. A replica that finds 128 entries missed now passes reads on, as after a start.
That was found by reading. In play 4 the site led shards again within 14 s.

## Results

**The balancer,** in its model (`cluster/overload_test.go`). Six survivors of ten report a busy share between 0.6 and 2.5, drawn anew about every 3 s, and one report in twenty is late. That is a guess at play 4, whose metric is cut off at 1.

| In 140 s | Before | After |
|---|--:|--:|
| Leaders moved | 323 | 0 |
| Most shards on one node; the mean is 13.5 | 32 | 14 |

A machine whose goroutines wait over three times as long for a core as the median node's still loses its shards, however busy the others are.
The gates' wait would not do for that: a node that has lost its tablets has a short one.

**Elections,** with real hosts in virtual time (`replica/overload_test.go`). Five nodes lead 20 shards, and each message and fsync waits 140 ms at the median and up to 500. Two nodes are killed. The figures are means and the worst of 20 to 40 runs.

| | Until every shard has a leader, s | Terms that elected nobody | Most shards on one node | Elections in 20 hand-overs |
|---|--:|--:|--:|--:|
| Before, with no node marked as starved | 4.7, 7.1 | 4.4, 9 | 8.6, 11 | 0.9, 10 |
| Before, with all marked | 4.5, 10.8 | 3.3, 11 | 8.2, 12 | 0, 0 |
| Longer turns and timeouts | 2.8, 8.2 | 0.1, 3 | 7.0, 8 | 0, 0 |
| And a tie between candidates is broken for as long | 2.8, 3.9 | 0, 0 | 7.0, 8 | 0, 0 |

The floor is about 2 s: five messages and three fsyncs in a row.

**At full size,** one play with these changes and others had 39 elections, all for the lost site. From 100 s until the queue had gone, each survivor led 11 to 14 shards, and 5 were handed over.
Two nodes said that their disks were slow, and their machines' own counts of stalls agree.

Once the overload was over, leaders still followed CPU: five nodes led under four shards each for two minutes, while they read 0.5 to 1.0 and the others 0.3 to 0.7. Some of those machines were slower.
A guess at the rest is the collector, which takes all cores for a second, and so renewed a penalty every time. In the model such bursts moved 162 leaders in three minutes. A shortage without a queue now counts only after 2 s, and they move none.

**The cost.** If the first voter in line does not stand, a starved shard waits 0.6 s for the next, and not 0.12. A leader that is cut off steps down 0.3 s later than before, or 2.7 s if it is starved. Its reads fail as soon as they did.
A starved node notices a slow disk only if writes take over 0.7 s.

**Not built: timeouts from measured delays.** Pings come every 2 s, which is late for the start of a flood, and barriers ask only the nearest peers.

## A return that needed snapshots

In a later play of the build before these changes, on machines with eight cores, the storm wrote 5 MB of Raft log a second on each survivor. So the 512 MiB that were kept lasted 110 of the site's 150 s away.
Its nodes then needed snapshots of many shards, and the two that were read had finished 3 and 4 by the run's end, 340 s later. 48 of their downloads were given up as stalled.

| Cause | Now |
|---|---|
| The log was too short. A node had missed 0.8 GB of it, and its shards are many times that | Up to 4 GiB is kept, if memory and disk allow |
| By reading, only a leader keeps its log for a member that is catching up. Leaders went home meanwhile, to nodes that had dropped theirs | A shard's leader stays until the members that have returned are current |
| A source that no longer leads has 1 s for each chunk of 256 KiB. Paced between sites, a chunk takes up to 4 s, so each hand-over started a download again | Any byte counts as progress |

None of the three has been played at full size.

**Open: snapshots between sites crawl on an idle cluster,** at 2 to 3 MB/s for a node, over links of 1 Gbit/s. The pacer backs off whenever pings are 5 ms and a quarter late.
A guess is that they wait for the one core that a quiet node keeps to, while it restores or compacts. Its rate is not exported, so measure that first.

## Restarts

`rolling-restart` at scale 0.004, with a fifth of its records and all ten servers on one core of a crowded machine, once each. The machine's other load differed.

| Spinning processes on that core | Elections before | After |
|--:|--:|--:|
| 0 | 0 | |
| 6 | 1 | |
| 10 | 78 | 14, and with the longer wait 2 |

In the run with 14, two nodes had not handed over every shard after 5 s, and stopped. A hand-over that failed used to be tried again only after 5 s, and is now at once. A node also goes on trying for 10 s more.
That run also had two digest repairs and a tablet that ended behind, with the tablets of an earlier build. They were not traced, and did not recur in the next.
