# What a cluster does when it is short of CPU

**Problem.** Release 0.1.0 refused a request once 96 for each core were waiting for a commit, after its TLS handshake, with a time to return that was spaced at the rate of the last four seconds. That failed in three ways.

- **Servers idled while tablets waited.** With the whole storm in a minute, the best run ended at 196 s and 419 tablets gave up. In a later one 5,702 did, while three servers sat near 50% behind two saturated ones ([the runs](scale.md)).
- **One slow server shut every door,** because the others' counts filled with uploads for it.
- **Refusals wasted handshakes.** An overloaded cluster kept 79% of its paced rate by the clock, and 74% by CPU. Handshakes were 23% of the CPU, about two a reconnect.

## Options

| Option | Cost | Outcome |
|---|---|---|
| Skip the handshake of a device that has hung up | 3.34 CPU-ms a reconnect, against 3.21 | No gain, and not committed |
| Hold every connection in an ordered queue | By estimate, the one-minute storm has 75,000 waiting: 25,000 on each of three survivors, which may open 14,000. A kill or a dropped link wastes the handshake anyway | Not built. A queue of two seconds is kept |
| Close before the handshake | The device can neither be told when to return nor say how long it has waited, and without the latter some starved | Not built |
| **Knock in the ClientHello, and answer with five bytes** | About 0.08 ms for a refusal, from a profile. The node keeps nothing for the device | Chosen |

A cheap refusal changes the rest. Devices can be called back three times as fast as they are served, so a misjudged rate no longer idles the node, and it can choose the oldest of those who come.
It compares each with the last 128 arrivals, and admits a share that falls as its queue grows. Spreading needs no gossip: a newcomer is sent on at once, and every return is to the next node.
Answering from the accept loop would save only the goroutine and the parsing, since most of a refusal is system calls. It was not built.

## How much to work on at once

The count of waiting requests cannot tell a node's own shortage from a peer's. The time that ready goroutines wait for a core can, and it also sees a shared core and the collector.

**The first version collapsed on separate machines** (`ded34fc`), though it had passed every run on one. All five servers were saturated for 180 s, and counted 460,000 finished requests for 120,000 tablets. Three mistakes fed each other:

1. A turn ended after a second, whatever the request was waiting for. So about 2,400 requests on each node queued for commits, and some timed out.
2. Uploads for a leader that was behind were refused inside the reply, after the other tables had been sent. Such a request counted as served, so the rate looked high and the door opened further.
3. The limit moved by 15% every 50 ms, and swung between 64 and 860, probably with the garbage collections.

The runs on one machine had missed it: in them only a fifth of the tablets had edits, and no server had more than one core. Giving every tablet edits did not reproduce it either.
Since `fad0b21` a request keeps its turn while it waits for the cluster, a leader that is behind refuses the whole request before any work, and the limit is a constant over a smoothed delay, with no memory of its own.
The one-minute storm on a shortened preparation then ended at 165 s with no failed tablet.

## On one machine

Five servers and 12,000 tablets at scale 0.02, with the four kills. One run each, on a busy machine, where the same run's CPU varies by a fifth. The figure is the p99 over the region floor, in seconds.

| Servers | Load | 0.1.0's admission | This one |
|---|---|--:|--:|
| Sharing two cores | Every tablet has edits, in 25 s | 61.7, at 11.0 CPU-ms | 34.5, at 8.7 (`fad0b21`); 40.5, at 8.7 (first version) |
| Four sharing a core, and one with a seventh of another | A fifth have edits, in 75 s | 9.0 | First version, aiming at a delay of 10, 50 and 200 ms: 8.9, 1.8, 5.3 |
| A core each, slowed by the race detector | A fifth have edits, in 30 s | 53.9, with 2.5 GB | First version: 25.5, with 1.5 GB. With 0.1.0's tablets: 43.5 |
| The same, one with half a core | A fifth have edits, in 120 s | 5.8 | First version: **14.9** at 10 ms, and **25.5** at 50 ms |

The last row is a loss, and was not repeated with the final version. The slow server finished 50 requests a second with a long queue for its core, and 15 to 30 with a short one.
The likely cause is that a short queue makes Raft's batches small, and the race detector multiplies what each batch costs. The run at 50 ms also overlapped another.
At 200 ms, in the second row, the slow server fell so far behind that it refused every token.

## Two more wastes

- **A restarted node** shook hands with 700 tablets only to say that it was starting. It now takes a few, so that a lone caller still learns why.
- **Rival handshakes.** A client gives a late node a rival after 0.3 s, and the rival's notice ended the first handshake, which had been paid for. A client now waits a little for it, and starts rivals later once it has been sent away.
  In one overloaded run before and one after, refusals fell from 3.1 a tablet to 2.2.

## The rate under overload

[The runs](#the-first-release-at-fifteen-times-its-capacity) put three servers on one core. Seconds until all had finished, and CPU-ms a reconnect:

| Build | Overloaded | Paced |
|---|---|---|
| `e953fbe`, with the simulator on the servers' core too | 85, 3.99 | 65, 2.75 |
| Just after `8fd46ed`, likewise | 66, 3.21 | 52, 2.37 |
| 0.1.0's admission, on `d416f27` | 66, 2.82 | 50, 2.14 |
| First version, three pairs | 66, 2.96; 56, 2.68; 57, 2.63 | 46, 1.88; 44, 1.66; 52, 2.33 |
| `fad0b21`, profiled | 62, 2.68 | 50, 2.13 |
| With fewer rivals, before other changes were merged | 56, 2.47 | |
| `440d31b`, three pairs | 66, 2.61; 56, 2.05; 66, 2.11 | 47, 1.86; 48, 2.01; 44, 1.60 |

The overloaded runs became cheaper, but so did the paced ones, and 80% is not shown. What remains is two refusals for each tablet, about 0.16 ms, and uploads that are forwarded because a tablet got in away from its leader.
Every later return avoids the first node, so it may be better to go back to the leader once all nodes are busy. That was not tried.

## What the real one-minute storm showed

At `7ca4047` the last tablet ended at 162 s, and all five servers were busy until 125 s. But 11 tablets gave up, and the p99 was 109 s where the median was 53.
On four cores of its own, a saturated server's mean wait for a core was only about 5 ms, against 30 to 50 on one shared core. So the limit stood at 700 to 1,400 turns, nearly all waiting for commits.
The floor under a leader's rate, 120 a second, was also above the real 50, so a slow leader's queue could reach 14 s before it refused, and uploads timed out. That leader's tablets probably made the tail.
The limit now falls with the square root of the wait, from 64 a core at 5 ms, which fits both kinds of machine, and the floor is 40 a second.

That is `a0b25ec`. On the same five servers, the commit before it (`864822e`) ended at 183 s, with 296 tablets giving up and 13.9 CPU-ms a reconnect. With it, the last ended at 142 s, none gave up, the p99 was 76 s, and a reconnect cost 9.9 CPU-ms.
Each is one run, and the pool of machines was far less busy during the second, so the gain may not all be the change's. [Scale](scale.md) lists every run.

`a0b25ec` came after the other full-scale runs, so the ordinary storm was timed with and without it: scale 0.1 with its kills, in turn, three times, on a quiet machine.
The worst cohort was 0.15 to 0.16 s over the floor with both. A reconnect cost 4.74, 4.39 and 4.56 CPU-ms with it, and 4.57, 4.22 and 4.34 at `864822e`: more in each pair, though the ranges overlap.
It also gives turns back more slowly once the cores are idle. From a wait of a second, the unit test's thousand requests had all begun within 15 s, and now need 16, so its deadline is 16 s.

## The first release at fifteen times its capacity

Three servers shared one core, and 12,000 tablets, a fifth of them with edits, came within 4 s: about 15 times what the servers finished in a second. The comparison is the same tablets, 2,000 at a time.
Three pairs of runs at `440d31b`, on a busy 32-core virtual machine. The simulator had seven other cores, and ran up to 1.1 s late.

    taskset -c 1-7 grouplog sim run scenarios/shift-change.toml --scale 0.02 --readers 5 --servers 3 --server-memory 2GiB --no-faults --full-copies 0 --server-cpus 0 --window 4s
    (and with --window 1s --clients 2000)

| | All finished after, s | CPU-ms a reconnect | Largest server's memory | Failed |
|---|---|---|--:|--:|
| Overloaded | 66, 56, 66 | 2.61, 2.05, 2.11 | 448 MB | 0 |
| 2,000 at a time | 47, 48, 44 | 1.86, 2.01, 1.60 | 457 MB | 0 |
| Share of the paced rate | 72%, 86%, 67% | 71%, 98%, 76% | | |

The aim is 80%. **The median pair misses it,** with 72% by the clock and 76% by CPU. The clock ends with the slowest link, long after the servers have gone idle, and the CPU of one run varies by a quarter.

## Fixed slots

**Problem.** Three things were wrong with turns. A request held one for a second while it waited for its link, so 5,000 syncs that sent a byte
every five seconds kept others waiting for 40 s. Their number followed the scheduler's delay, which the core governor and dozing raise on purpose,
by a law fitted to two machines. And tablets that returned after weeks stood in the same queue as ordinary ones.

**Change.** A slot now counts only waits for a commit or a barrier, and there are 128 for each core. The delay meter, the square-root law, the
timers that ended turns and calls, and the two budgets for replies are gone. [The design note](../internal/server/admission/doc.go) says why a fixed number
is enough. A first version counted only the queue behind the slots, and a model node that serves 50 a second then kept tablets 3.5 s where another had
room. All but an eighth of the slots now count as queue. This has run on one machine only.

**The rate under overload.** Three servers shared one core and served about 700 a second. 4,800 tablets came, a tenth of them with edits, on links
that do not drop. Each pair ran at the same moment on a very busy machine, where the same run varied by half. CPU-ms a reconnect:

| Arrivals | Overloaded | 600 at a time | Share of that rate |
|---|---|---|---|
| In 1.5 s, four to five times the capacity | 1.57, 1.59, 1.24 | 1.32, 1.49, 0.98 | 84%, 94%, 79% |
| In 0.65 s, about nine times; the simulator was up to 0.5 s late | 1.16, 1.36, 1.47 | 1.03, 1.26, 1.21 | 89%, 93%, 82% |

    grouplog sim run FLAT.toml --scale 0.004 --readers 10 --servers 3 --records FOLDER --full-copies 0 --server-cpus 0 --window 0.65s

`FLAT.toml` is `shift-change` with a flat curve, no drops and no events. The backlog was only seven seconds, so this does not show 85% for a long
one. Calling back half as many tablets gave 1.72, 1.77 and 0.84, which shows nothing, and was not kept. A longer trial was void: its script had put
four clusters on one core.

**Ordinary reconnects first.** 320 ordinary tablets came within 5 s among 1,600 with 300 to 600 edits and stale cursors, to three servers with 350 MiB
on one core. One run each:

| | Ordinary: p50, p99, s | Returning: last, s |
|---|---|--:|
| Bulk downloads limited to half of the memory | 17.9, 43.5 | 53.0 |
| And large uploads to 8 commits for each core | 1.4, 3.1 | 48.3 |

The guess had been that snapshots were what held ordinary tablets up. It was the uploads: each is the work of fifteen ordinary ones, and took one slot.

**Slow links.** A lowest rate would drop a poor link on an idle node. Cutting off the slowest when a newcomer needs room would pick an honest slow
link while a crowd is still too new to judge. So slow links have a share, and only beyond it are the slowest cut off. With 5,000 syncs that send or
read nothing and 256 MiB, another tablet was served 0.6 s and 2.2 s after the last had connected, and a link of 500 bytes a second finished.

## A long overload

**Problem.** Every run so far had a backlog of a minute at most, mostly of tablets without edits. With 14,400 tablets that all have edits, arriving in about 10 s at five servers on one core, **the cluster fell apart**.
Peers went silent and leaders moved, nodes lost touch with the settings and refused every token, a tablet was turned away 8.4 times, and the run failed on an office write. Five 2-core machines at scale 1 showed the same, with some 570 elections.

| Cause | Change |
|---|---|
| A commit makes a hundred requests ready at once. Go has no priorities, so Raft's messages and keepalives stood behind them | Requests pass a gate, which lets eight for each core into the scheduler's queue. It has no measure and no limit that moves |
| The governor saw two busy cores of four, since the kernel had the rest, and took one away | It takes none while a gate is full |
| A node gave up its barrier for the settings after a second, so once barriers took longer it never finished one | It waits four |
| A node that read ClientHellos late had no queue, and so shook hands with all. Their devices had long gone on | It looks for the connection's end first |
| In a burst, a newcomer ranked with the oldest, since the latest arrivals were all new. And nobody waited over 20 s | A newcomer stands last, and the limit is 40 s |

With the first three changes and fewer retries, the same load ended with no failure, and nearly no request was done twice.

| Tried | Result |
|---|---|
| Yielding in the accept loop, to keep a flood of connections in the kernel | **Collapse.** Devices gave up on the late node and dialled again, and it made ten handshakes for each. Half were never served. That showed the fourth cause |
| Fewer slots | Not built: 32 a core would cap a server whose commits cross a continent |
| Sending a refused tablet back to its leader | Not built. By the profile it would save 3%, and it sends a slow leader more callers |

Refusals for each device in the admission package's model of five nodes, and the seconds until the last was served:

| Retries for each place; longest wait | 107 s of work | 32 s of work | 52 s of work, the first 15 at a third of the speed |
|---|---|---|---|
| 3; 20 s, as it was | 4.2, 107 | 2.5, 34 | 2.9, 54 |
| 2; 40 s | 3.0, 107 | 2.1, 40 | 1.9, 67 |
| 2; 48 s; newcomers last | 2.7, 107 | 1.9, 40 | 1.5, 71 |
| **3; 40 s; newcomers last** | 3.6, 108 | 2.3, 34 | 1.9, 53 |

Fewer retries leave servers idle whenever they turn out faster than they seemed, as they do when one returns.

**The rate.** The same tablets in 5 s, which is about fifteen times the capacity and a backlog of 100 s, against 600 at a time. All six ran at once, each on a core of its own, on a host that was short of CPU. In the last two overloaded runs the simulator started tablets up to 7 s late.

| | CPU-ms a reconnect | The last ended at, s |
|---|---|---|
| Overloaded | 6.67, 6.82, 6.11 | 106, 108, 99 |
| 600 at a time | 5.27, 5.22, 5.08 | 83, 85, 84 |
| Share of that rate, by CPU | 79%, 76%, 83% | |

**The aim of 85% is missed,** and there is one mechanism more, not fewer. No tablet failed. In a profile of such a pair, two fifths of the difference were refused and abandoned connections, about five a tablet, and a third were uploads that got in away from their leader.
In the first seconds of the flood, peers still went silent once in one run and seven times in another, on a core that a compiler shared.

    grouplog sim run LONG.toml --scale 0.03 --records FOLDER --full-copies 0 --no-faults --server-cpus 0 --window 5s

`LONG.toml` is `shift-change` with four times the tablets in each cohort, a fleet of 500,000, 24 million records, 8 to 8.2 hours offline, and 4 writes of history and 5 of the office a day.

**The gate first put returning tablets before ordinary ones.** `TestOrdinaryReconnectsOvertakeReturningTabletsWhichStillFinish` failed about one run in four, with up to 33 of 141 finishing first, against its limit of 24.
Halving the commits of large requests made it worse, at up to 60. The cause was that large requests stood in the gate's one queue on the way to their own. They now skip the gate, and 30 runs gave 6 to 16. The runs on separate machines were before this.
