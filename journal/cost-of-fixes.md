# What the fixes of 0.4.0 cost

`bench/compare --scale 0.03 --systems grouplog --records FOLDER` ran three times on each of two commits, in turn, on an otherwise idle virtual machine with 32 AMD EPYC cores.
Commit b5143e3 has the fixes of the worst bugs. Those of clocks, of a sync's progress and of the office came later, also touch every sync, and have not been timed.

| | 0.3.0 (1c0e844) | b5143e3 |
|---|---|---|
| CPU-ms a reconnect | 4.48, 4.71, 4.37 | 5.16, 5.13, 5.91 |
| The same, with deferred work and the day's history | 26.0, 24.6, 22.1 | 26.5, 23.1, 25.9 |
| The slowest cohort's p99, in seconds | 8.89, 8.88, 8.87 | 8.67, 8.69, 8.88 |
| Wait on the servers, p99, in seconds | 0.18, 0.17, 0.18 | 0.16, 0.16, 0.20 |
| kB down | 41 | 41 |
| The simulated tablets' CPU-s | 23.2, 24.4, 23.9 | 27.7, 28.6, 35.3 |
| The whole run with its preparation, in seconds | 151, 140, 139 | 164, 157, 169 |

A reconnect costs the servers 15% more at the median, and every run was worse than every run of 0.3.0. In the worst one the machine's host was busy.
The fixes were not timed one by one. Likely causes are the reservation of memory for each reply, and the check of stored data, which starts again with each node just before the storm.

## At ef4c05e

The same comparison, three runs each: 4.70, 4.77 and 4.86 CPU-ms a reconnect, against 4.29, 4.22 and 4.23 for 1c0e844, so 13% more. Bytes were the same, and the wait over the link rose from 0.05 to 0.22 s.
Each of the three new runs also reported 125 tablets whose edits applied out of order, which is [a bug](bugs/held-call-overtaken.md) whose fix came later and was not timed.

## With the floor of positions

At 9c8f627, three runs each: 4.96, 5.05 and 5.93 CPU-ms a reconnect, against 4.77, 4.53 and 4.91 for 1c0e844, so 6% more at the median and 24% in the worst run. Over the day it is 29.5, 30.3 and 33.1 against 23.4, 24.4 and 24.8, so 24% more.
The wait on the servers rose from 0.16 to 0.30 s, and that over the link from 0.04 to 0.26 s. Bytes were the same. Single fixes were not timed, so which of them causes the waits is not known.

## Release 0.4.0

`bench/compare --scale 0.03 --systems grouplog,postgres --records FOLDER`, three runs of each commit in turn, on the same kind of machine.

| | 0.3.0 (1c0e844) | 235d589 |
|---|---|---|
| CPU-ms a reconnect | 5.20, 4.80, 4.45 | 5.53, 4.98, 5.54 |
| The same, with deferred work and the day's history | 25.6, 24.8, 23.9 | 32.8, 29.3, 34.3 |
| The slowest cohort's p99, in seconds | 8.88, 8.88, 8.87 | 8.92, 8.91, 8.90 |
| Wait on the servers, p99, in seconds | 0.18, 0.17, 0.18 | 0.30, 0.32, 0.30 |
| Wait over the link, p99, in seconds | 0.06, 0.04, 0.06 | 0.28, 0.28, 0.27 |
| kB down | 41 | 41 |
| PostgreSQL's CPU-ms a reconnect, in the same runs | 15.9, 10.8, 10.7 | 10.6, 10.6, 10.9 |

At the median a reconnect costs 15% more, and the day 32% more. The machine's host was busy in the first run of 0.3.0 and in the last two of 235d589.

The release's last code, d8c8919, was timed the same way without PostgreSQL: 5.75, 4.91 and 5.80 CPU-ms a reconnect against 4.41, 4.64 and 4.54, so 27% more at the median. Over the day it is 32.5, 28.6 and 28.7 against 22.6, 23.6 and 24.0, so 21% more.
The wait on the servers was 0.30, 0.32 and 1.05 s against 0.17 to 0.18, and that over the link 0.24, 0.28 and 1.14 s against 0.04 to 0.05. In the third run the host was busy, and the simulator itself ran late.
The two series overlap, so they do not show whether the last fixes cost anything.

## The first fixes of 0.6.0

`bench/compare --scale 0.03 --systems grouplog --values records`, on a 32-core machine that ran nothing else, three times each way in turn:

| | a39c1db1 | 9396f9a7 |
|---|---|---|
| CPU-ms a reconnect | 5.36, 5.35, 5.80 | 6.14, 5.06, 5.77 |
| p99 wait on the servers, s | 0.09, 0.09, 0.09 | 0.43, 0.09, 0.09 |
| kB downloaded | 41 | 41 |

The ranges overlap. In the one slow run, the machine waited 33 s for its host's cores, against 7 to 15 s in the others. No fix was timed by itself, nor any that came after that commit.

## With the fixes of restores, reviews and record identity

The same comparison, on a quiet host:

| | a39c1db1 | d5c0f893 |
|---|---|---|
| CPU-ms a reconnect | 4.60, 4.50, 4.48 | 4.46, 4.38, 4.76 |
| CPU-ms for one of the day's writes | 3.06, 3.18, 3.45 | 3.49, 3.43, 3.32 |
| p99 wait on the servers, s | 0.08, 0.08, 0.08 | 0.08, 0.08, 0.08 |
| kB downloaded | 41 | 41 |

A reconnect costs the same. A day's write costs 8% more at the median, with ranges that overlap. No fix was timed by itself. [The connector's requests](bugs/requests-share-locks-and-now.md) are not in this comparison, and are much slower.

## With the fixes of escrow, takeovers and shared tablets

The same comparison:

| | a39c1db1 | 3e34ca90 |
|---|---|---|
| CPU-ms a reconnect | 4.53, 5.55, 4.90 | 4.76, 5.17, 5.16 |
| p99 wait on the servers, s | 0.08 | 0.08 |

The median is 5% higher, which is within the spread of either. No fix was timed by itself.

## Single fixes on the reconnect's path

Each commit ran against its parent, three times each way in turn, with that comparison at `--scale 0.01`. The figures are CPU-ms a reconnect.

| Fix | Its parent | With it | Median |
|---|---|---|--:|
| 25a6a6ec, [a lookup for successors of reused ids](bugs/restore-brings-back-stranger.md) | 5.46, 5.95, 6.37 | 6.29, 6.62, 6.14 | +6% |
| 048a601f, [counting the store's reads and writes](bugs/hung-reads-keep-their-leader.md) | 6.73, 6.21, 5.58 | 6.26, 5.48, 5.77 | -7% |
| 279df1b2, joint consensus | 5.75, 11.59, 6.00 | 6.43, 6.37, 5.99 | +6% |

Every median lies within its parent's range, so these runs show only that none of the fixes costs much more than a tenth. The wait on the servers was 0.07 s in all but the one slow run. The other fixes were not timed by themselves.

## Near the release of 0.6.0

`bench/compare --scale 0.03 --systems grouplog,postgres --values records`, on a 32-core machine that ran nothing else, three times each way in turn:

| | 0.5.0 (a39c1db1) | 6c265cff |
|---|---|---|
| CPU-ms a reconnect | 4.94, 5.35, 4.92 | 4.99, 4.72, 4.69 |
| CPU-ms for one of the day's writes | 3.64, 3.61, 3.33 | 3.77, 3.63, 3.75 |
| CPU-ms over the day | 224, 223, 206 | 232, 223, 231 |
| The slowest cohort's p99, s | 8.77, 8.74, 8.74 | 8.74, 8.73, 8.72 |
| p99 wait on the servers, s | 0.08, 0.28, 0.08 | 0.08, 0.09, 0.08 |
| kB downloaded | 41 | 41 |
| PostgreSQL's CPU-ms a reconnect, in the same runs | 15.21, 10.13, 10.77 | 10.73, 10.51, 9.88 |
| Its CPU-ms for one of the day's writes | 3.12, 2.77, 2.81 | 2.74, 2.82, 2.81 |
| Its CPU-ms over the day | 203, 177, 180 | 176, 181, 180 |
| Its slowest cohort's p99, s | 9.79, 9.19, 9.20 | 9.19, 9.19, 9.29 |
| Its p99 wait on the servers, s | 1.01, 0.07, 0.07 | 0.08, 0.07, 0.07 |
| Its kB downloaded | 60 | 60 |

At the median a reconnect costs 4% less and a day's write 4% more, and the ranges overlap in both. PostgreSQL takes over twice the CPU for a reconnect, but 22% less over the day.
In the first run of 0.5.0 the machine waited 49 s for its host's cores, against 2 to 20 s in the others. The fixes that came after 6c265cff are not in this comparison.

## The fixes after 0.6.0

`bench/compare --scale 0.02 --systems grouplog --records FOLDER` (2,400 reconnects), on an otherwise idle virtual machine with 32 cores, three times each way in turn, with no warm-up.
Each commit ran under its own simulator. The tablets' CPU is `simulator.cpu_s` in the report.

| | 0.6.0 (cc19e32f) | 6286af21 |
|---|---|---|
| CPU-ms a reconnect | 5.33, 5.12, 5.27 | 5.67, 5.55, 5.22 |
| CPU-ms for one of the day's writes | 3.68, 3.74, 3.55 | 3.89, 3.56, 3.45 |
| p99 wait on the servers, s | 0.08, 0.08, 0.08 | 0.08, 0.08, 0.08 |
| The tablets' CPU, s | 18.5, 17.4, 17.9 | 25.7, 25.5, 24.2 |
| kB downloaded | 41, 41, 41 | 42, 41, 41 |

At the median a reconnect costs the servers 5% more. That is above 0.6.0's range, though the two ranges overlap.
The tablets take 43% more CPU, and those ranges do not overlap. The figure covers the whole simulator, so these runs do not say whether the client library or the simulator's own work grew.
No run had a violation or a failed tablet. No fix was timed by itself, nor any that came after 6286af21.
