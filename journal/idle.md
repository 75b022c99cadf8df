# What an idle node costs

**Problem.** A write at the day's real rate cost more than PostgreSQL's. About a third of that was idling: five nodes with nothing to do took 0.085 cores, in 2,800 context switches a second.
Each had some twenty timers with phases of their own, and each wake-up also wakes the runtime's monitor thread.

| Option | Why not, or why |
|---|---|
| Longer periods | The short ones detect failures and bound a revocation |
| One phase for each node | Each peer's keepalive would still wake it |
| **Multiples of 100 ms on the wall clock, on all nodes** | Chosen, but for Raft's tick |

**Result.** Two idle clusters of five nodes, at once on the same four cores of a busy machine, by `perf stat` over three times 8 s:

| | Cores | Context switches a second |
|---|---|---|
| Before | 0.080, 0.087, 0.088 | 2,720 to 2,870 |
| After | 0.036, 0.045, 0.046 | 630 to 1,290 |

At 83 writes a second that would be up to 0.5 CPU-ms a write, which was not measured: a node that writes is often awake anyway. PostgreSQL idles at 0.014 cores. Pebble's own 100 ms timer and those of attachments are still off the grid.

**A wrong guess** was that Raft could tick on the grid too, since voters stand 120 ms apart. A leader then lost its shard across a fence in 154 of 600 runs of `TestTheFenceIsRaisedThoughEveryMemberAnswers`.
With a phase of its own that happens in 4 of 1,200, and before the grid it did in 2. Those are not traced. The table was measured with Raft on the grid, so it overstates the gain.
