# Less work in a storm

**Problem.** At full size the worst minute's work only just fits the cores. These are shares of one survivor's CPU, from profiles of 0.7.0 before this work.

| % | `storm-day`, two plays from 60 s on | A third, on machines of eight cores | `connected-day`, the 20 s after the site went |
|---|--:|--:|--:|
| Live passes, on the readers' node | 11.7 | 11.4 | 10 |
| Handshakes between nodes, for streams | 2.6 | 5.2 | 8.6 |
| Sending to live tablets | 3.0 | 3.8 | 2.4 |
| The collector | 6.5 to 9.5 | 9.3 | 11.5 |
| Building snapshots | 7.6 | 9 | |

Nothing else that could be left out was over 2%.

## Live passes

A tablet reads two regions, and one of them is seldom led by its node. So every node follows nearly every table, for about six readers each. A survivor planned 3,000 tables a second, at about 90 µs each.
Over half of that was the plan, and not its readers. The plan decoded the readers' needs and looked them up, made the next request, encoded it, and parsed its own frames again. If the node lacked the shard, that took a stream.

**The floor** is a look at each held group and one read of each changed log: about 20 misses of the processor's cache, or 3 µs. Each reader then takes one copy, one TLS record and one write.

1. **A pass asks only what some groups have gained.** The call has no needs and no cursors, only two lists of numbers. The answer has each changed group's part apart, so nothing is parsed. The same `cheapestPart` chooses the bytes, so there is no second planner. A reader whose group has split is planned by its needs, as before.
2. **An audience is found by its needs,** which an update does not change. It used to leave and enter a map with each update.
3. **A queue of under 2 KiB is not charged apart.** Each delivery took the budgets' one lock twice, and the senders spent a quarter of their time waiting for it.

| One survivor from 60 to 180 s of `storm-day` at full size, one play each | Before | After |
|---|--:|--:|
| Tables planned, thousands | 353 | 403 |
| Passes, CPU-s | 30.9, without its plans for peers | 20.2, of which 3.7 for peers |
| For each table, CPU-µs | Over 87 | 50 |
| All other tables for peers, but for builds, CPU-s | 22.0 | 11.3 |
| Handshakes between nodes, CPU-s | 14.1 | 0.9 |
| The whole node, CPU-s | 271 | 304 |

The second play also had the rest of this entry, and new admission and placement, so it finished far more syncs.
At scale 0.0125 on one machine, these three changes alone took the passes and all tables for peers from 14.4 CPU-s to 7.5. A second pair, with this entry's other changes, gave 13.0 and 6.8. The first pair ran on a crowded machine, and in both only the later build had cgo.
The three were built together. By those profiles, the first is most of the gain.

**The floor was not reached.** Of the 50 µs, the plan is now 20, and cutting and queueing the readers' updates 15. Sending takes 26 more.

A calm node still pays for two calls with each change of a shard, the poll and the plan. Sending the parts with the poll's answer would save one, but the leader would have to know what each node holds.

## Gathering for longer

An ordinary region changes every 3 to 6 s in the storm, so a gap of 1 s saved nothing there. Now a node whose requests queue for its cores sends a region's first change at once, and holds the next for up to 3 s. It also polls less than half as often.
By arithmetic, that is a quarter fewer updates for a region that changes every 3 s, and more for a returning tablet's slices. **This gain has not been measured by itself:** a small run has no such queue, and the second play above had more writes in its peak.

- A hot region's reader gets 20 kB a second or more, so a hold would overflow its queue. A hold therefore ends at 32 KiB. Its packets are full anyway.
- A dispatch waits like any other change. The poll names only tables, and an upload does not say that it is urgent. Both have the same mark.
- A node that is full but has no queue holds nothing, since bulk work fills the cores in calm minutes too.

## Short answers in one call

A stream has a connection of its own, and a node keeps 56 idle for each peer. In a crowd, each request beyond those cost a mutual handshake on both nodes.
Now a device that only catches up has its tables asked for in a call. An answer of over 128 KiB, or with a refusal, is asked for again on a stream, which costs a second barrier and plan.

In virtual time, twelve reconnects through a relay that is 400 ms from the holder took under 0.8 s, where their dials had made that 1.2. At full size those handshakes fell from 5.2% of the CPU to 0.3%. Passes no longer take streams either, and refused downloads no longer close theirs, so that gain is shared.

More idle connections were not tried. Each holds 64 kB and a file on both nodes, and the first crowd would still dial them.

## A live tablet's memory

`connected-day` at full size gave 36 kB each, before these changes. A heap profile of 1,875 tablets has about 16 kB each in 150 objects, besides 4 kB of stack. TLS has 7 kB of that.
A grant no longer keeps its claims decoded, and equal needs are kept once. By that profile this is about 1.3 kB and 40 objects less. **20 kB resident is out of reach** while the collector doubles a heap that has TLS's buffers in it.

## A hot region's ceiling

One region of 12,000 records was home to 95% of 5,000 tablets, which came within 10 s, with `hot-region`'s edits. Five servers had one core each, and the simulator five more. Two runs each, in turn.

| | 0.6.0 | 0.7.0 | And one look for a missing record |
|---|--:|--:|--:|
| The last tablet finished, s | 49, 49 | 31, 46 | 34, 30 |
| The busiest server, CPU-s | 23, 24 | 13, 18 | 19, 12 |
| All five, CPU-ms a reconnect | 19.5, 18.5 | 12.6, 13.3 | 15.1, 10.4 |

So the ceiling is about 1.5 times 0.6.0's, and **the mark of 3 is missed.** The last column's change is within the noise.

**The bottleneck is the shard's one decider,** with 25 to 30% of all five servers' CPU, on one goroutine: 3 to 4 ms a reconnect. The look-ahead does little for it here. Two thirds of the edits meet a conflict or a deleted record, and the look-ahead keeps no result for those.
Of the decider's time, 27% finds records again, 17% evaluates, and 10% stores conflicts. Spreading more of the reading cannot help. The next step is to decide a batch's tables or groups side by side.

## Not built

| Idea | Why not |
|---|---|
| Staler snapshots for ordinary tablets on a busy node | By arithmetic it saves 40% of a hot region's builds, and doubles its tablets' bytes. That is 3 s on a weak link, and 14 s on the worst |
| A profile-guided build | The build has no profile. [One was tried](request-cost.md#what-was-tried-for-cpu) without a gain, and it was not tried again with the full-size profiles |
| Buffers that a snapshot's build reuses | Allocation is a tenth of a build, so about 1% with the collector's part |
| One timer for all heartbeats | The runtime walks all of a core's timers whenever one that was reset comes due. That is 2.5% of a calm node, and under 1% of a busy one |

**The ordinary reconnect is as dear as before,** so three times PostgreSQL's is still missed. Its deciding, applying and handshake were not changed, and no line makes over 7% of the allocations.
In the second play, deciding is 25% of the CPU, the collector 8%, building snapshots 8% and tablets' handshakes 6%.
