# Rows from PostgreSQL

A utility's work orders live in PostgreSQL and must stay there. In a trial, two hand-made bridges with two writers for each field left 44 of 100 rows different, or lost 75 of 300 hours.
So every table gets one writer: rows go down, and [requests](postgres-requests.md) come up. This entry is about the rows.

## What the stream is for

| Option | For | Against |
|---|---|---|
| Take values from the stream, and evaluate filters in Go | No reads | It needs an SQL evaluator, `REPLICA IDENTITY FULL` for old values and unchanged TOAST values, and its own copy of every parent row for joins. The first copy must be stitched to the stream at one LSN |
| PostgreSQL's row filters and column lists, a publication for each audience | PostgreSQL evaluates | No joins and no expressions for regions. Filters may use only the replica identity, and the publication then blocks migrations of those columns |
| Triggers that fill a table of changed keys, as the trial's prototype had | Any version, no slot | A write, and its vacuum, inside each of the customer's transactions |
| **Take only keys from the stream, and read the rows as they are now** | Filters, joins and expressions are plain SQL. TOAST, old values and the order of DDL stop mattering | One indexed read for each changed row. States in between are skipped, and a transaction's rows can arrive apart |

The last was built. Publishing a row is then always harmless, so the first copy, a replay, a `TRUNCATE`, a migration and `resync` are one step, "publish these keys".
The first copy cannot race the stream: the slot exists first, and a row that changes during the copy is read again afterwards. It holds no long snapshot either. Keys wait in a `WITH HOLD` cursor.

An expression that can change while its row does not, such as `due > now()` or a subquery, would go stale in silence. PostgreSQL asks the same of an index's expressions, so `init` has it build one on an empty copy of the table.
Look-ups in other tables are written as `related`, which is watched. A parent without a type gives many-to-many assignments and storm loans for nothing.

## Where a record was

A reassignment needs a delete in the old region, and the row no longer says which.

| Option | Why not |
|---|---|
| The old row in the stream | What was published may be a later state than any that the stream has reached. A step's old region is not in its own row at all |
| `POST /v1/find` | It asks every shard for each batch, and cannot see an upload that is still in flight |
| A map in memory or on the connector's disk | A standby would first have to read the whole cluster |
| **A table in PostgreSQL**, `grouplog.placement` | Chosen. It is written only when a record appears, moves or goes |

A region is listed before the put and until the delete's receipt, so the table is always a superset. It also saves work: when an order changes, its steps' places are compared with it, and only those that moved are sent.
After a crash a listed place may never have been sent, so that shortcut is off until the stream has passed the WAL position of the takeover.

Steps could take their region from the order's placement and not from its row, which would spare a join. But a step could then go to the old crew with a note that was written for the new one.

## Two connectors

An advisory lock chooses one, and `idle_session_timeout` takes it from one that is paused. That does not stop an upload that is already on the wire, which could overwrite a newer value for good.
A rule on a claim in the token would take five seconds and the operator's credential. A version field in each record would change records that have not changed.

All connectors of a database share one writer number, and each term numbers its uploads from the clock, above all earlier ones. Uploads are chained by `after`, so a region refuses an old term's once the new term has written there.
That is enough, because the new term replays every row that the old one had in flight, to the regions in the placement table.

**Wrong guess:** that one upload with a high `stored_through` fences a region. The server releases only up to the writer's last number, so the old term's next upload still got in. A term's first upload to a region also has no predecessor to check. So that one is empty.

## Noticing a restore

A restored cluster has a new epoch. A base backup or a dump has no slot. The hard case is a disk snapshot, which brings back the slot, the timeline and the system identifier.
Comparing WAL positions fails once the restored server has written past the old end. So each batch is counted in PostgreSQL, then in a *witness* record in the cluster, and only then sent. A count below the witness means that tablets may have seen what is lost.
That commit also flushes whatever asynchronous commit the batch has read.

Sending the witness beside the batch would save about 80 ms. It would miss a snapshot from the last moment before a crash that also took the connector, so it was not done.

## A shard without a quorum

At first that stopped everything, once 16 batches were waiting for it.

| Option | |
|---|---|
| A sender for each shard, whose queue may grow | Memory grows with the outage, and the slot cannot move |
| Drop its edits, and copy every type afterwards | Ten seconds' outage costs a whole copy |
| **Start a session that leaves the shard out, and lists its rows in `grouplog.deferred`** | Chosen. Publishing a row again is harmless, and a new term already shuts out what was in flight. The sender is unchanged |

A heartbeat every two seconds tells the connector which shards are unavailable, and tells `status` its lag. The witness was itself in one shard, so there are now three, of which two are written and at least two read.
Applied requests' verdicts wait for the end of the outage, since a verdict promises that its rows can be had. Their rows do not wait, nor do refusals.

## The hard cases

Each was checked against the manual of PostgreSQL 15, and has a test. The tests also pass on 14 and 18. Locks, renames and functions have [changed since](postgres-schema.md).

| Case | What PostgreSQL does | What the connector does |
|---|---|---|
| A commit that is streamed before it is visible | The commit record is flushed first, and a synchronous standby may keep it invisible for any time | Waits until `pg_visible_in_snapshot`. Without that it reads the old row, and never hears of it again |
| Unchanged TOAST values | Sends `u` for them | Needs no values. A TOASTed key is in the old tuple |
| A changed key | Sends the old one too | Publishes both. `1.0` and `1.00` are equal keys and different ids |
| `TRUNCATE` of one partition | Not streamed under `publish_via_partition_root` | Leaves that off, and maps partitions to their tables itself |
| DDL: attach, detach, a rewrite, a renamed enum label | Streams nothing | Reads the catalog each second. A type whose fingerprint has changed is copied |
| A rewrite during a read | The table looks empty to an older snapshot | Locks before the snapshot, and gives way after 400 ms |
| A renamed column or table | | Keeps to the number that it had, and checks the names under each read's lock. Views would follow renames too, but block `ALTER TYPE` and `DROP` |
| A table joins the publication during a transaction | Its earlier writes are not streamed | Waits for the table's writers before the copy |
| No replica identity; on 18, a generated column in one | Refuses the customer's own updates once the table is published | Refuses the table, or publishes stored generated columns. Only a run on 18 showed the second |
| A very large transaction | Spills it to disk, and sends it after the commit | Takes 5,000 keys at a time, and confirms at its end |
| An idle slot | Keepalives carry the position | Confirms that when nothing is pending |
| A slot that goes back after a crash | It is saved only at checkpoints | Publishes again |
| PostGIS | Its cast to JSON rounds to nine decimals | Calls `ST_AsGeoJSON` with 30 |
| An expression that fails for one row | Fails the query, even from a row that was not asked for | Evaluates expressions only above the join, and halves the batch until it has the row |

A bad row's records are deleted and not left as they were, since they might be with a crew that has lost the order.

**Wrong guess:** that `check` could call a record drifted if its row looked the same before and after, three times over. With 500 rows flipping between two audiences, it reported drift in both of two runs. It now compares the rows' `xmin` too.

## What a tester found

Independent testing found fifteen faults. Most had one of three causes.

| Cause | Examples | Now |
|---|---|---|
| A name came to mean something else | A filter's column was renamed and its name used again, which published hidden rows. A dropped column with its table's name became the whole row | The number counts before the name |
| The fingerprint lacked something that changes values | A replaced function, a composite's member, a partition that was detached and attached again | It has them |
| The database was less plain than the tests' | `PGTZ`, a publication of all tables, a domain's check, a collation, a role named `grouplog`, another encoding, `pg_restore --clean` | Handled, or refused by `init` |

Two of those fixes had faults of their own. Emptying withdrawn types after a restore also emptied one that another database had taken over, so a rule now names its connector. And a check for the dropped column was undone by the next `init`, so a table's bare name is now always an error.

## Speed

`go test ./internal/postgres/connector -run xxx -bench . -benchtime 1x`: 200,000 orders of ten fields, three nodes with 16 shards, PostgreSQL 15 with fsync, and the connector, **all on three cores of a busy machine**. Each figure is one run.

| Measure | Goal | One batch at a time | Pipelined, load about 30 | Pipelined, load 80 to 140 |
|---|--:|--:|--:|--:|
| First copy, rows a second | 50,000 | 18,000 | 53,000, of 500,000 rows | 29,000 and 32,000 |
| One large transaction | 20,000 | 16,000 | 35,000 | 38,000, of a million rows in 172 MiB |
| Transactions of one row | 20,000 | 8,600 | 25,000 | 20,000 |
| Requests a second | 5,000 | 2,400 | 6,200 and 6,600 | 4,500 |
| Commit to a live tablet, p50 and p99 in ms | p99 500 | 920, 1,290 | 330, 490 | 340, 580 |
| 90,000 reassignments among 100,000 crews, seconds after the last | 15 | 1.3 | | 0.5 |

**Wrong guess:** that the disk made a batch of 50 rows take 340 ms. It took as long in memory. A busy node gathers writes for 40 ms at each hop, so a write takes 80 to 170 ms, and the witness, the rows and the next batch each waited for one.
Now 16 batches are in flight, and each region's uploads are chained. Counting a batch's memory only until it is packed took the first copy from 40,000 to 53,000. Letting verdicts wait for earlier rows, and not for earlier verdicts, took requests from 4,100 to over 6,000. Reading the feed ahead gained nothing by itself.

What is left of the delay is the servers': two such writes, and the 100 ms for which a live reply gathers changes. A row costs them 18 to 40 µs, PostgreSQL 12 to 20, and the connector 12 to 16. Small transactions are bound by PostgreSQL's one decoding process.

Measured again with requests, three witnesses and the heartbeat, on the same three cores. The machine's load was 40 to 130, and its disk was shared.

| Measure | Goal | Each run |
|---|--:|---|
| First copy of 500,000 rows, a second | 50,000 | 58,400, 52,600, 52,000, 51,500, 51,300, 44,800. Of 200,000: 46,800 |
| One large transaction | 20,000 | 54,600, 50,500, 44,400. Of a million rows: 40,000, in 180 MiB |
| Transactions of one row | 20,000 | 25,000, 21,500, 21,100 |
| Requests a second | 5,000 | 7,400, 6,200, 5,500 |
| Commit to a live tablet, p99 in ms | 500 | 151, 167, 188, 207; and 515 and 814 while the load rose past 120. With all data in memory: 152, 153, 154. The median is 110 to 119 |
| 90,000 reassignments, seconds from the last until 200 crews' live tablets have exactly their orders | 15 | 0.24, 0.26, 0.37. With five tablets to a crew: 0.36, 0.37, and 1.2 in a run whose commits took 49 s |
| MB prepared meanwhile | | 19, 21, 22. With five tablets to a crew: 6.6, 6.9, 7.1 |

The last row shows no growth, but is not a fair comparison: five times the tablets take longer to set up, so the regrouping after the first copy probably falls before the window.
`GOGC=300` took the first copy from 44,800–52,000 to 53,400–57,900 in three alternating runs, and its memory from 130 MiB to 220–300. The default was left.

## Open

- All publishing stops if two of the three witnesses' shards are unavailable, or if a shard can be read but not written.
- `VACUUM FULL`, or a new partition, has a whole type copied. The stream is served between its pages, but not while `resync` lists the cluster.
- An upload from before a restore of PostgreSQL could arrive after `resync` has listed its region. The connector would have to be paused for all that time. `check` would show it. A fix, not built: list each region in the witnesses before a term first writes there, and have `resync` fence them all before it lists.
- A record is fenced by term only where the server keeps a writer's chain, so a change to that must keep `TestAnEarlierTermsUploadIsRefusedOnceALaterOneHasWrittenTheRegion`.
- The longest outage of PostgreSQL that was played is seconds. Nothing in the connector counts longer ones.
