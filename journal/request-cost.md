# What a request costs outside the store

**Problem.** In 0.2.0, over half of a reconnect's CPU lay outside the store and the decider: TLS, HTTP, Raft, sockets and the Go runtime. A write of the day's history cost 0.45 to 0.57 CPU-ms, where 0.25 would make the whole day twice as cheap as PostgreSQL's.
And around kills, the p99 wait on servers was 0.27 to 0.39 s, against an aim of 0.3.

**Outcome.** No change here saves a measurable share of the CPU. Two that promised to were measured and dropped. What was kept shortens waits, and [keeps an overloaded cluster whole](overload.md#a-long-overload).

**Method.** `shift-change` at scale 0.03 on real records, five servers on four cores of a busy 32-core virtual machine. Profiles are `perf record -e cpu-clock -g`, with the kernel, and counts are `perf stat` of those cores.
The same build varied by a fifth from run to run, and by a sixth from core to core.

## The roofline

CPU-ms a reconnect in 0.2.0's storm, of 8.8 in that run. A floor is the count times the primitive's cost on a warm core. Counts are of the present build.

| Work | Count | CPU-ms | Floor |
|---|---|--:|--:|
| The TLS handshake | 1 | 0.70 | 0.13 |
| Accepting, HTTP and closing | 5 to 10 system calls | 0.52 | 0.04 |
| The gateway: decoding the request, and encrypting and sending 48 kB | 1 write | 0.54 | 0.05 |
| The token | 1 | 0.14 | 0.02, estimated |
| Raft, and passing uploads on | 4 appends and 4 acknowledgements | 0.74 | 0.05, estimated |
| Peers' sockets | 4 writes | 0.39 | 0.05 |
| Raft's log | 0.9 fsyncs | 0.13 | 0.05 |
| The scheduler, its monitor and the governor | 60 context switches, 32 wake-ups, 21 naps | 0.72 | 0 |
| Growing stacks, and collecting | 3,350 allocations, 550 kB | 0.40 | 0 |
| The first touch of memory after the restart | 5 page faults | 0.66 | 0 |
| **All of those** | 118 system calls, 32 of them the store's reads | **4.9** | **0.4** |

No row is over a twelfth of the whole. The handshake is the same code as the floor's, and takes five times as long: between requests the caches go cold, and the machine is shared.
So most of the distance is the price of running seldom, and a design with fewer steps would win back only part of it. At saturation there are 87 system calls, 28 context switches and 0.4 fsyncs.

Fsyncs and frames are already shared by all shards, and already follow the clock and not the load. Fewer means a longer wait for each commit.

## The history

The guess had been that a write costs its own request. A profile of the whole history, which includes about a tenth for the tablets' syncs, said otherwise:

| Share | Work |
|--:|---|
| 30% | Reviewing and training models, mostly at the trim that ends the history |
| 20% | Raft, peers' sockets and passing uploads on. The office's sender does not know the leaders, so four uploads in five take a second hop |
| 18% | Deciding and applying |
| 13% | TLS, HTTP, the token and the gateway |
| 13% | The Go runtime |

The first row has since been cut in the decider, and a write costs 0.25 to 0.33 CPU-ms on a quiet machine, where 0.2.0's cost 0.43 to 0.46. A sender that routes by leader would save perhaps a sixth. It needs the shards' leaders in the protocol, and a real history comes from tablets, which go to their leader already. It was not built.

The comparison errs against grouplog here. PostgreSQL gets each minute's writes to a region as one upload, at 0.58 and 0.61 CPU-ms a write at scale 0.01. With an upload for each write it took 0.85 and 0.81.

## What was tried for CPU

| Change | Without | With | Outcome |
|---|---|---|---|
| A profile-guided build, from the storm's profile. Saturated on one core, then on another | 5.26, 4.57 | 5.51, 4.46 | **Dropped.** It also takes 5.5 CPU-minutes to build |
| [A timer slack of 1 ms for every server](../bench/experiments/timer-slack.patch), with naps of 4 ms. Three pairs, each at once on the same cores | 6.91, 7.82, 7.34 | 7.26, 7.91, 7.61 | **Dropped.** It saves a third of the context switches, and no CPU |
| No closing alert to a tablet that has gone | 1.1% of a profile | None | Kept: two packets fewer |

**A false gain.** Timer slack first measured 7.44 and 7.33 against 6.12 and 6.21, in turn. But the simulator had inherited the slack too, and even the key exchange had become a fifth cheaper, which no timer explains.

## What a tablet waits for

With nothing wrong the p99 is about 0.15 s: an upload that finds its shard's entry under way waits for two commits, each of up to two group commits of 40 ms. A kill itself delays too few tablets to set the p99 of a whole storm. The minutes with a node down do.

| Change | Why | Evidence |
|---|---|---|
| An election or a hand-over does not wait for group commit | A new leader is six messages away, and each waited up to 40 ms | In virtual time, a busy cluster has every leader within 20 ms of a kill |
| Group commit is 20 ms while most shards lack a voter | A commit then needs the slowest follower left, and more uploads take a second hop | p99 0.40 s to 0.34, for about 2% more CPU |
| The governor adds cores at 65% of those in use, not 85% | At the peak a server stayed on one core that was three quarters busy | p99 0.34 s to 0.29. Without faults, on a quiet machine, it changes nothing: 3.98, 4.34 and 4.73 CPU-ms against 3.89, 4.48 and 4.47 |
| A node that is catching up asks its peers for five shards at once, and an upload serves as its shard's barrier there too | It passed three barriers one after another | Not measured alone |

The two middle rows are one run each, in that order, with the four kills: 14,400 tablets in 72 s on the data of scale 0.012. The simulator was also less late in each than in the one before, so part of the gain is the machine's. [Scaling](../docs/scale.md) has the full fleet.

Aligning all nodes' group commits, with a short phase for the fsyncs, would halve a commit's wait for the same number of fsyncs. It doubles the frames, which cost more than the fsyncs do, and was not built.
