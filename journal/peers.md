# The peers, and making them fair

**Problem.** A comparison is worth only as much as the effort spent on the other side. [bench/README.md](../bench/README.md) describes the peers as they are.
This page has what was tried on the way. All of it ran on a 32-core virtual machine whose load, from other jobs, was between 10 and 250.
The same setting measured up to 50% apart, so only large differences mean anything. The figures to quote are in [docs/performance.md](../docs/performance.md).

## One handler for all three

Tablets could talk to NATS directly. An earlier trial of that needed five round trips and had only deflate, so NATS got the same Go handler as PostgreSQL:
one request, and the same compression. The handler's CPU is counted, as grouplog's gateway is.

## PostgreSQL

The first version took 22.8 CPU-ms per reconnect (scale 0.1, 16 cores): 8.7 on the primary, 1.7 on each standby and 7.4 in the handler. An earlier trial, with three copies, no TLS and
small patches, had shown 8. The profile had two peaks: the kernel zeroing fresh pages, and buffer lookups, since each log row lay on a page of its own. Together, these changes gave 14.9 (scale 0.04, 8 cores):

- No checkpoint before the storm, which had put a whole page into the WAL for each first change to it.
- The log table clustered by group, and everything loaded into shared buffers. A live system could not keep that order, so this errs on PostgreSQL's side.
- The history sent through the handler, so that its connections are warm, and a lazier garbage collector there.

Then grouping and compression, saturated on 4 cores at scale 0.03:

| group | compression | CPU-ms each | reconnects/s | kB down |
|---|---|--:|--:|--:|
| **one cell** | **each value once, with a dictionary** | 7.6 | 490 | 312 |
| one cell | zstd over each reply | 14.7 | 256 | 308 |
| one region | each value once | 10.3 | 422 | 601 |

Compressing once is grouplog's own idea, and it halves PostgreSQL's cost. It is easy to copy, so the peer has it. A later run of the first row, at scale 0.02, gave 11.7 ms and 397 a second.

## NATS JetStream

Saturated on 4 cores at scale 0.03, which has 150 regions:

| streams | cells to a group | compression | CPU-ms each | reconnects/s | kB down |
|--:|--:|---|--:|--:|--:|
| 5 | 1 | each value once | 123.2 | 32 | 313 |
| 19 | 1 | | 46.5 | 86 | 313 |
| 19 | 16 | | 18.9 | 202 | 599 |
| 75 | 1 | | 19.9 | 198 | 311 |
| **150** | **1** | | 18.4 | 213 | 311 |
| 150 | 4 | | 19.3 | 200 | 418 |
| 150 | 16 | | 15.9 | 241 | 599 |
| 150 | 1 | zstd over each reply | 24.3 | 161 | 307 |

The cost of a read grows with the other subjects in its stream, so each region has a stream. A group for each region saves 14% of the CPU, which is within the noise, and doubles the bytes
and so the wait. We kept cells. At scale 0.1 and the storm's own rate, on 8 cores, it took 28.8 ms. Atomic batches were not tried; NATS has the weaker promise instead.

## Per-device diffing

The server stores the version of every record that a device holds, and compares about 17,000 of them on each sync. A queue of changes for each device was not built.

Two of our own mistakes made it look worse than it is:

- A view took 16 bytes a record. That filled 17 GB of disk at scale 0.02, and cost 31 to 32 ms. Views are now varints under S2, and it took 25 ms at scale 0.01.
- The handler kept working for tablets whose links had dropped. Offered 200 reconnects a second on 4 cores, it collapsed: 6,219 of 12,000 tablets failed. It now drops such requests from its queue.
  That run also reported 2,833 wrong answers. The check had no receipts for the failed tablets' uploads, which others could still receive; it now leaves out those groups.

## Server work against the number of devices

Scale 0.01 on 4 cores, with added devices that only read, arriving at the same rate. CPU-seconds of all servers:

| devices | grouplog (commit 3ffb4f8) | per-device diffing |
|--:|--:|--:|
| 1,200 | 9 | 30 |
| 3,600 | 18 | 89 |
| 12,000 | 59 | 312 |

With the last 12,000 arriving in 60 s instead of 150, grouplog took 42, so part of its cost follows time, not devices.

Neither is flat, since every device still costs a TLS handshake and 300 kB on a socket. Diffing adds a scan of everything that the device holds.

## On a quiet machine

The first quiet runs (c74d32f, scale 0.025, median and range of three) showed a fault in our meter. Saturated and read-only, PostgreSQL's CPU times its rate came to 5 to 8 cores, out of four.
A peer's CPU was counted from over a second before time 0, with no wait for the preparation's work to end, while grouplog's was counted from time 0 after such a wait. That flattered grouplog.

| CPU-ms a reconnect, and reconnects a second | grouplog | PostgreSQL, with the faulty meter |
|---|---|---|
| Storm | 5.51 (5.50-5.67) | 9.66 (9.02-10.70) |
| Storm, read-only | 3.56 (3.42-3.68) | 3.98 (3.88-4.26) |
| Saturated | 3.01 (2.89-3.17); 1,093 (1,048-1,159) | 6.37 (6.28-7.39); 516 (441-537) |
| Saturated, read-only | 1.78 (1.46-1.78); 1,514 (1,407-1,595) | 3.33 (2.76-3.67); 1,903 (1,830-2,120) |

Commit d811f12 treats both alike, and everything but `baseline` was run again for [docs/performance.md](../docs/performance.md). The storm's figures hardly moved. A smaller excess remains in the last row, and we have not found its cause.
The saturated rate was 2.1 times PostgreSQL's in these runs and 1.9 in the later ones, so it is at the target's edge and not clearly past it.

## At scale 0.1

All of this ran on quiet machines. Figures are CPU-ms a reconnect, and then reconnects a second.

**The excess CPU was the meter's other end.** A run lasts until the back office's window is over, which was 15 s when the saturated tablets needed 2 to 5.
grouplog's CPU was cut off at the last tablet, and a peer's was not, so PostgreSQL was charged for 10 s or more of writes and idling. That flattered grouplog.
Commit b5ca7d2 stops both at the last tablet. PostgreSQL's CPU times its rate has since been 3.9 of four cores or less. Both meters also start 50 ms before time 0:
on a crowded machine, a reading at time 0 queued behind the first tablets and missed much of their work.

**The simulator was the limit** in the read-only saturated runs. Tablets shared the servers' cores and had eight more, but grouplog's need 13 to 15 at that rate, since they run the real sync engine.
They now have all the cores that the servers do not. Saturated runs also play the back office's writes in 5 s, because in a longer window the slower system takes more of them.

**Two server cores instead of four** would make the runs longer. Read-only, grouplog then took 1.29 (1,527) against 1.66 (2,326) on four, and PostgreSQL with uploads 6.90 (272) against 7.6 to 7.9.
We kept four, as before. With uploads on 20 cores grouplog took 4.90 (1,859), so compare CPU only on equal cores.

**PostgreSQL does not quite fill its cores with uploads.** We guessed that its pool was too small, and that was wrong. The cause is not known. Four full cores would give it a tenth more.

| Connections | Saturated, one run each | Cores busy |
|--:|---|--:|
| 16 | 7.93 (448) | 3.55 |
| **24** | 7.64 (472) | 3.61 |
| 48 | 7.73 (474) | 3.66 |

Its history is now written without waiting for the disks, which cut its preparation from 69 s to 42. Commits are durable again before the window, and the run checks that.

Runs before the last:

| System | Storm | Storm, read-only | Saturated | Saturated, read-only |
|---|---|---|---|---|
| grouplog, 367f4e6 | | | 3.27 (1,197), 2.92 (1,347), 3.33 (1,193) | 1.66 (2,330), 1.78 (2,054), 1.73 (2,236) |
| grouplog, b5ca7d2 | | | 3.38 (1,182) | 1.66 (2,326) |
| grouplog, a6b8762 | 6.77 beside PostgreSQL, 6.21 alone | 2.67 | 3.10 (1,268), 3.33 (1,176), 3.25 (1,230) | 1.63 (2,373), 1.64 (2,227), 1.58 (2,389) |
| PostgreSQL | 11.10 | 3.94 | see above | 2.13 (1,827), 2.27 (1,674) |

Five variants of 398721f played the storm at scale 0.05, all at once on six cores each, in three rounds. The first round was slow for all of them, for a cause not found.

| Variant | CPU-ms a reconnect | `server_wait_p99_s` |
|---|---|---|
| As it was | 5.86, 4.33, 4.35 | 0.95, 0.24, 0.21 |
| No dozing | 6.00, 4.56, 4.69 | 1.15, 0.26, 0.20 |
| Naps of 10 ms, not 5 | 5.97, 4.36, 4.36 | 1.08, 0.25, 0.28 |
| Replication lingers 80 ms, not 40 | 5.81, 4.13, 4.26 | 1.12, 0.31, 0.28 |
| No limit on the cores in use, and no dozing | 6.96, 5.22, 5.36 | 1.62, 0.26, 0.23 |

Saturated, the first took 3.09, 2.96 and 3.01, and the last 3.21, 3.20 and 2.92.

The last runs, of 8fd46ed, in their order. [docs/performance.md](../docs/performance.md) has their medians.

| System | Storm | Storm, read-only | Saturated | Saturated, read-only |
|---|---|---|---|---|
| grouplog | 4.48, 3.84, 3.93 | 2.12, 2.46, 2.41 | 2.56 (1,520), 2.72 (1,415), 2.94 (1,320) | 1.44 (2,579), 1.39 (2,741), 1.41 (2,573) |
| PostgreSQL | 9.77, 9.21, 9.00 | 3.42, 4.01, 3.71 | 6.69 (545), 5.57 (565), 5.19 (605) | 2.09 (1,880), 2.13 (1,745), 2.36 (1,638) |

Saturated with uploads, PostgreSQL kept only 3.65, 3.15 and 3.14 cores busy here, so full cores would give it up to a quarter more. It was also cheaper than on the earlier machines, which is why only runs on one machine are compared.
The storms' windows were meant to coincide, but grouplog's start was timed only roughly, and came an estimated 2 to 10 s after PostgreSQL's.

The plot against devices was not redrawn. For 1,200 and 3,600 devices grouplog took 3.94 and 3.02 CPU-ms each, and per-device diffing 23.36 and 17.93, and 15.31 for 12,000.
grouplog's run with 12,000 met the time limit that we had set, after a preparation of 181 s with one core for the tablets.

The storm with uploads was run again at 3cdc95e, three times. grouplog took 4.06, 3.92 and 3.96 CPU-ms, with a p99 of 14.74, 14.77 and 14.72 s, and PostgreSQL 9.41, 9.64 and 9.97, with 14.79, 14.79 and 14.84.
The starts were not timed, so PostgreSQL's window fell within grouplog's preparation, while grouplog's had the machine to itself. The ratio's rise from 2.3 to 2.4 may be only that.
grouplog's p99 fell by 0.16 s, as it sends 315 kB for 320.
