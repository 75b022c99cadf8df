# Slow nodes and cut links

**Problem.** A connection counted as healthy if any byte arrived in 1.8 s. So a leader behind links of 2 kB/s kept its shards for ever, a slow disk was noticed only if one write took 3 s, and a cut link left two nodes unable to use each other's shards. A frozen server cost its shards over 2 s.

**Method.** `internal/replica/health_test.go`: three or five nodes and ten shards in virtual time, with writes forwarded through one node. The times leave out CPU and disks.

| Rule | Gains | Costs |
|---|---|---|
| Silence ends a connection after 0.8 s, not 1.8 (now 0.7 s: see the end) | The longest write with a node cut off takes 1.03 s; in a split, 1.15 s | An idle link carries 5 keepalives a second each way, not 3.3 at most. A process that sends nothing for 0.6 to 0.8 s loses its shards |
| Each lost node draws the order of candidates again | A split: 1.31 s before, 1.08 s after | Nothing |
| A link that is 2 s late and carries under 250 kB/s is dropped | At 2 or 50 kB/s the node loses its shards in 2.0 s, and its backlog is freed | The node reconnects and is dropped again every few seconds |
| Followers replace a leader whose link is late and under 2 MB/s, if their other links are not | At 300 kB/s: 1.7 to 2.2 s | On a network slower than 2 MB/s, load on one node moved its shards, until [links were compared](#a-thin-network-or-a-slow-node) |
| A disk three times slower than most peers' | Fsyncs of 250 ms or 1 s, or a hung one: 1.5 to 2.2 s | One stall of 1.3 s moves the node's shards for 30 s. A suspect disk gets empty writes until it is cleared |
| A cut link is tunnelled through a third node | The longest write takes 1.19 s with one link cut, and 1.3 s with only one node reaching the others | The third node copies the bytes. Each node asks up to eight others about a dead peer, twice a second |
| A node without a majority fails barriers and forwarded calls after 0.3 s | Its tablets move on after 1.1 s, not 2.5 s or more | When the whole cluster has no quorum, tablets are refused sooner and retry |

None is a feedback loop: each compares one measure with a constant or with the peers', and the only memory is the 30 s for which a slow node gets no shard. With every disk at 0.5 to 1.5 s, every link full at 2.5 MB/s, or stalls of 0.8 s on one disk, no term changes.

On real processes, a frozen node's shards had no leader for 0.94 to 0.97 s, against 2.05 s (`loadtest -fault pause`). Five servers saturated on two cores of a busy machine dropped no connection. In `shift-change` at scale 0.005 with `--readers 4 --window 60s`, one run each, the p99 wait on servers in the worst five seconds was 1.03 s with a server frozen, 1.28 s with one cut off, 2.30 s with slow links and 3.21 s with a slow disk.

## What did not work

- **Handing over gracefully from a node with slow links** took 12 to 15 s at 300 kB/s. A hand-over waits for acknowledgements, and they queued behind the entries that the other leaders kept sending it. So the followers act instead.
- **Judging a link by lateness alone.** With all links at 300 kB/s, the node that took all the uploads looked slow, and two shards moved. From inside, that is the same as its links being slow. Only throughput tells load from a fault, hence the 2 MB/s.
- **Reading a lagging follower's entries under the host's lock.** A hung read froze the host while its connections stayed up, so no rule could act. The sender now reads them.
- **Dropping every late link** was rejected on paper: on a thin network a large entry would never arrive.
- **A fixed limit for disks** was rejected too: near saturation some nodes would cross it and others not, and leaders would move back and forth.

## A thin network or a slow node

The 2 MB/s left a hole. With every link at 300 kB/s and all uploads at one node, only that node's links are full, and it lost its shards. The test of that case had been raised to 2.5 MB/s to pass, and is now back, with 50 kB/s and 1 MB/s beside it.

| Option | Verdict |
|---|---|
| Lower the limit | It moves the hole, and a node behind 300 kB/s would keep its shards |
| Compare with what the other links have carried | They are idle, or remember a network that was faster a moment ago |
| Time only this node's other links | The slow node finds all of them slow, excuses them, and keeps its tablets |
| **Time the other links at both ends, on connections of their own** | Chosen. A link is blamed if either end's median is four times what it carries |

Nothing is timed until a link has been late for 0.4 s. A measurement that fails, as it does with a peer of an earlier release or on links too thin for a handshake, excuses nothing.
A node behind slow links now loses its shards in 1.7 to 2.6 s, where it took 1.7 to 2.2.

## Around a cut link

Forwarding in `route` would have covered uploads and settings, but not Raft, barriers, snapshots or backups, and the two ends would still lack each other's entries. Making one end unready needs the ends to agree without a link. A tunnel under the connection covers everything in one place, keeps TLS end to end, and works when the far end runs the last release.

## Memory

A peer's backlog could reach 1 GiB, and every shard could have 4 MiB in flight to a hung disk. Dropping a connection at a smaller bound would lose a large entry for ever, so senders wait instead, and entries stay in Raft's log, shared, until there is room. A follower whose write has stalled refuses entries past half its buffer.

Three nodes with `--memory 512MiB` took records of 1 MB from 24 writers, while one was slowed, frozen and cut off in turn. Their peaks were 658 to 765 MiB before, and 468 to 605 MiB in four runs after, with other changes to the store in between. At the worst moment sampled, replication held about 30 MB of a live heap of 350; most of the rest was the store and zstd's encoders.

## Taken out

`internal/replica/loadtest -workers 60 -size 2000 -barriers 2000 -proposals 0`, saturated. The three builds ran at once on three cores of a busy machine, seven times. Figures are CPU-µs an operation, for replication alone, which is 8 to 14% of a server's CPU.

| Build | Median | Range |
|---|--:|---|
| As it was | 308 | 266 to 415 |
| Every entry sent to all followers at once | 302 | 259 to 426 |
| Ordinary socket calls between peers | 320 | 242 to 383 |

An earlier series, one build at a time, gave medians of 212, 251 and 225, with as much noise. Even its 18% would be under 3% of a server. With two servers of five down, sending to a majority only is sending to all, so it gains nothing there. Both are gone; [replication-cpu.md](replication-cpu.md) has what they gained on a nearly idle node.

**Elections in a split.** The figure for a split above was one lucky run: with two of five nodes cut off, the longest write passed 1.2 s in 31 of 74 runs, and reached 2.05 s.
Survivors notice the two losses in different orders, so two of them take the first turn. Each step was measured in virtual time with `TestWritesHardlyWaitForABrokenNetwork/a_split`:

| Change, added to those above it | Runs over 1.2 s | Longest write |
|---|---|---|
| The lower id wins a tie of pre-votes, and a voter that has granted one keeps out of the way | 20 of 81 | 1.55 s |
| A voter that refuses a candidate for its short log stands at once | 4 of 73 | 1.23 s |
| Silence ends a connection after 0.7 s | 0 of 123 | 1.12 s |

## A sync that is stuck in a read

On separate machines a disk was capped at 20 operations a second, reads included. Its node handed over its shards in 2.9 s, and later tablets waited 0.26 s. But the 151 that it had already admitted waited all 31 s of the fault:
each sat in a read of the disk, which no context ends, while its reply's heartbeats told the tablet to stay. The test disk had slowed only syncs, so no test saw it.

The heartbeat's timer now sends `unavailable` in place of a heartbeat, if the node has found its disk slow since the request came. Requests that come later are left alone, since their reads are passed on, and a tablet that can reach no other node must still finish.
`TestASyncLeavesANodeWhoseDiskHasStalled` hung before, and its sync now ends in 1.5 s. The run on separate machines was not repeated.
