# Requests side by side

Every technician's edit passed through one connection: about 1,000 requests a second, or 87 with a function of 10 ms. An urgent status waited behind all of them.
To use several connections is easy. But functions may count on running one at a time, and [a replay](postgres-outcomes.md#the-order-of-a-replay) needs the order in which they did.

## An order that can be recorded

| Option | |
|---|---|
| `READ COMMITTED`, with a connection for each share of the tablets | A function that reads and then writes loses updates |
| The same, with the rows that a request names as its locks | The function reads and writes others: stock, totals, the next number |
| `SERIALIZABLE`, and the order of the commits | **The wrong guess that is easiest to make.** If A reads a row that B then changes, and B commits first, PostgreSQL lets both commit, with A first. A replay in the commits' order gives another result. The order of the starts fails likewise |
| `SERIALIZABLE`, and work the order out from `pg_locks` | It lists no writes, and one reading takes longer than several requests |
| **`SERIALIZABLE`, with a transaction that makes PostgreSQL fail A** | Chosen |

PostgreSQL fails a transaction that has an antidependency both from one that is open and to one that has committed. So the *validator* keeps a transaction open that has read `grouplog.request`, to which every request writes last.
That turns PostgreSQL's check into plain backward validation: a request commits only if no other has changed what it read. Each takes its turn under a lock that it holds until its commit, which does not wait for the disk.
`validator.go` has the rest. `TestTheRecordedOrderIsASerialOrder` plays A and B, also with the validator's connection lost between them.

A request's reads of the connector's own tables would make it conflict with its neighbours in their indexes. So one query before the run finds that none of its requests is known, waits or is repeated, which is nearly always so.

## What a snapshot breaks

| Trouble | Answer |
|---|---|
| `WHEN OTHERS` catches a serialization failure, and the request commits without its work. PostgreSQL does not doom the transaction | Requests that may reach such a handler all run alone, as `READ COMMITTED` |
| A function takes an advisory lock or a table's, to read what the application has committed | The same |
| A duplicate key may come of the old snapshot | The request runs again, alone, before it is refused |
| [The fingerprint of the catalog](postgres-migrations.md) would be read as of the start, and a rewritten table looks empty | A request that finds its plan invalidated runs again, after a comparison outside the snapshot |

The first two go by the functions' text. To notice a caught error as it happens would be exact, but PostgreSQL keeps no trace of it. An aborted subtransaction has an id only if it wrote, and `client_min_messages = debug5` tells only after the commit has been sent.

## Why the default is one

The application locks a parent row without changing it, inserts a child and commits. A request whose snapshot is older then gets the lock, with no error, and does not see the child. Under `READ COMMITTED` it would.

| Way to make that safe | Why not |
|---|---|
| Look for `FOR UPDATE` in the source | The lock is in the application, and any `UPDATE` of the function takes it too |
| Look at the row afterwards | The request's own lock overwrites the locker's `xmax` |
| Watch `pg_locks` for a wait | The application may commit between the snapshot and the lock, and then nobody waits |
| Run a request again, alone, if any other program has committed since its snapshot | This is sound, but was not built. A transaction has no cheap way to list those commits. And at 100 commits a second, a function of 10 ms would pass in one try of three, so all would end up alone where the gain is largest |
| `READ COMMITTED`, with locks on the rows that a request names | No serial order, as above |

So the operator decides, and [the manual](../docs/postgres.md#requests-side-by-side) puts the question first.

## Which request goes next

The queue is in memory, and a connection takes a *run* of up to 50 requests in one `CALL`, which commits each apart and stops after 40 ms. A pipeline of statements would go on after a failure, and so break a tablet's order.

| Option | |
|---|---|
| A fixed connection for each tablet | One slow request or hot row holds up its whole share |
| Round robin over the tablets | Fair, but in a storm every tablet then gets its last verdict at the very end |
| Strictly by arrival on each row | A tablet that waits for a hot row then holds up all who come later to its other rows, and so on through the backlog |
| **Oldest first, and every other place to the latest tablet with at most four** | Chosen. Only one run at a time names a row, so a hot row takes one connection |

Strict order is kept for one author's requests to one row, which [an erase](bugs/erase-reorders-saved-requests.md) needs.

A request that has conflicted twice takes turns with the others that have, and after four times it runs alone. If three tries in five fail, all run alone for 2 s.
Requests that wait used to run beside the others under a lock of their own, so 0.6.0's order was not quite serial either. They now run in the same way as the rest.

## What bounds the rate

`BenchmarkRequests` with one node, on seven cores of a machine that was busy with other work. One build varied by a fifth or more, and each row here is one or two runs. *Decided* runs from the first verdict to the last.

| The lock for turns, with a trivial function | Decided a second, 8 connections | 4 connections |
|---|--:|--:|
| PostgreSQL's queue. Seven samples in ten were waiting there | 2,040, 2,156 | |
| Tries without a pause, then naps of 1 ms | 3,425, 3,136 | |
| The same, with fewer expressions and one WAL record less under the lock | 3,268 | 3,814 |
| 1,500 tries before a nap | 2,639 | |
| 15 tries with pauses | 4,881 | |
| **40 tries with pauses** | 5,871 | 6,542 |
| No lock, which is wrong, as a bound | 7,804 | |

**Wrong guesses:** that the lock is held too briefly to matter, and then that trimming what runs under it would help. The cost was waking each holder, and after that the spinners' hold on PostgreSQL's table of locks.
PL/pgSQL prepares each expression anew in each transaction. Putting the rare ones behind few conditions took a request from 390 and 422 µs of PostgreSQL's CPU to 344 and 356, around a function of 60 to 80.

| Against pgbench, with `fsync` on | Decided a second | From the start until published | pgbench |
|---|--:|--:|--:|
| One connection, as before | | 561, 542 | |
| Trivial, 4 connections | 6,973, 6,614 | 4,277, 4,008 | 3,288, 3,815 |
| 10 ms, 32 connections | 2,214, 2,351, 2,211 | 1,780, 1,854, 1,754 | 2,466, 2,465, 2,475 |

pgbench waits for the disk at each commit, and the connector every 20 ms. The middle column includes reading the whole backlog first, and the publishing that is left at the end.

**Those rates moved the backlog to the stream.** Behind 100,000 requests, one more had its verdict on the tablet in 0.56 s at most while the lock was slow. Once it was fast, that took up to 17 s, on four overloaded cores.
So requests get one connection while too many verdicts wait to be published. With a fixed 2,000, that took 1.2 s at most, on three such cores.
But a verdict takes three writes in turn, about 0.4 s, so 2,000 also bounded the rate at about 5,000 a second. The limit is now what has been published in the last 0.75 s, and a backlog is read ahead and parsed on four cores.

| 100,000 trivial requests, three nodes, eight cores; one run each | Decided a second | From the start until published | pgbench |
|---|--:|--:|--:|
| 4 connections, before | 4,676 | 3,613 | 1,182, on a busy disk |
| 4 connections, with both changes | 5,471 | 4,402 | 3,857 |
| 8 connections, before | 4,689 | 3,574 | 5,539 |
| 8 connections, with both changes | 5,000 | 4,042 | 5,125 |
| 1 connection, before, with 20,000 requests | 2,435 | 1,882 | 1,033 |

The rest of the machine was overloaded, and PostgreSQL's CPU for a request was half as much again as above. The middle column gains from both changes, and the first only from the pacing.
Behind 100,000 requests, one more had its verdict on the tablet in 0.92 s at most on 4 connections, and in 0.72 s on one.

**The 6,000 a second are missed.** A request costs 1.07 ms of CPU: 0.55 in PostgreSQL, of which 0.18 publishes, 0.30 in the three nodes and 0.23 in the connector. So eight cores allow 7,500.
Two things run one at a time, by 1,000 samples of `pg_stat_activity` with 8 connections. Two deciders on average slept or queued for the lock of turns, and others spun, which is why 8 are no faster than 4.
And the one connection that publishes was busy for 57% of the time in PostgreSQL alone, so that in 23% of the samples at most one decider ran.

`BenchmarkHotRows` puts a fifth as many requests for three rows before the backlog. With the slow lock the others ran at 1,727 a second, or 1,827 if the rows were not named, against 2,040 without any. With the fast one, on four cores, those were 4,304 and 3,434.
On eight cores, with 30,000 requests and 4 connections, all requests together ran at 6,503 a second beside named hot rows and 5,235 beside unnamed ones, against 6,432 without any. So a hot row costs about its own requests' time, and a fifth more if only the function knows of it.

**Found by the seeded test,** on a slow machine: no two requests overlapped for two minutes. PostgreSQL scans a small table once it has been analysed, and then every two requests that write there conflict. So the function runs with `enable_seqscan` off.

## The shift change

`BenchmarkShiftChange -fleet 200 -window 15s`: 6,122 requests from real tablets, with three nodes, all on four overloaded cores, one run each. The wait runs from link-up until the tablet shows its verdicts and rows.

| Killed at the peak, for 2 s | p50, s | p99, s |
|---|--:|--:|
| Nothing | 1.3 | 2.5 |
| A node | 2.3 | 4.8 |
| The connector | 3.4 | 6.2 |
| PostgreSQL | 10.2 | 13.9 |

Each run ended with every row, record and tablet as the work required. Only the last had the pacing and `enable_seqscan` off.

## Open

- To do without the lock, every antidependency between overlapping requests would have to be fatal. A transaction that commits thousands of times a second, and that each request reads last, would do that. It was not built.
- A function that reads a table which has no fitting index conflicts with all who write there, and ends up running alone.
- The application may lock a parent row without changing it, to guard its children. A request that locks it next reads the children as of its own start. The manual says so.
- A function that is replaced by one with `WHEN OTHERS` is noticed at the next run, so up to 140 ms later in a backlog.
- Where all requests run alone, a slow one holds up the others for its whole time, up to 30 s. So does one that is slow and keeps conflicting.
- A replay runs one request at a time, up to 50 in a round trip. So do the requests that had no verdict when the database was restored.
- Beyond 256 MiB the backlog stays in the cluster, where nothing can pass it. After its start, a connector reads that much before it decides any.
