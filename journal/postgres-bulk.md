# Bulk beside dispatches

In a trial, an update of 200,000 rows delayed a dispatch by 11 s, any change of the configuration copied every type and stopped all requests, and a failover needed `resync`.
The marks were 2 s for the dispatch, and 100,000 rows a second for a first copy.

All figures are from `go test ./internal/postgres/connector -run xxx -benchtime 1x -bench NAME`: three nodes, PostgreSQL 15 with fsync and the connector on the same cores.
The machine's load was 40 to 120, and a row cost 85 to 100 µs of CPU, where [earlier runs](postgres-rows.md#speed) took 45 to 75.

## A dispatch overtakes

The stream is in the order of commits, and it stopped at 5,000 keys. So a dispatch was not even read until the update before it had been published.
But a row is always published as it is now, so the order of publishing is free. Only the slot's position, and a verdict behind its own transaction's rows, need one.

| Option | |
|---|---|
| A second slot for urgent tables | The dispatch and the bulk are in the same table, and each slot decodes everything |
| Put large transactions' keys in `grouplog.deferred` | The slot could move on at once. But a write of 5 µs for each key comes before the dispatch, and as much again later |
| Copy the type instead | Ten minutes for 60 million rows, after an update of a thousand |
| **Read ahead into memory, and publish small transactions first** | Chosen. 64 MiB hold about two million keys. Beyond that the stream waits, as it did |
| Also have PostgreSQL stream transactions that are in progress | Not built. It would hide the decoding, which is most of what is left |

A small transaction that moves over 10,000 related rows is bulk too. It is given up where that shows, and queued whole.

Overtaking in the connector is not enough, since each region's uploads keep their order, and 16 batches of 5,000 rows are seconds of a busy cluster's work. So bulk has a window of 2 to 12 pages, which narrows when a page takes over 600 ms.

| The longest wait of a dispatch, in ms, on three cores | Before | After |
|---|---|---|
| `DispatchBesideBulk` | 6,728 | 1,991 |
| `DispatchBesideCopy` | 1,262 | 1,552 |

Each is one run, since the machine was never quiet enough for more. The bulk update itself took 9.7 s to be published, against 7.9.
On eight cores, the longest waits were 1,120 and 792 ms, in one run each.

**Wrong guess:** that a session could still end at any change of the catalog. The seeded test with bulk has a table truncated every second or two. Each new session read the same large transactions again, and the slot stood still for the two minutes of the test's patience.
The earlier design had that too, for one transaction that outlasts the time between two migrations. A session now goes on until the slot has passed the bulk that it had in hand. A migration is heeded that much later, but each read still checks the names that it uses.

A stream that might count as a synchronous standby is reopened to move its slot. It used to start again from there, which would now repeat the whole backlog every two seconds. It starts after the last transaction that it has read.

## Why the seeded race took 27 minutes

Under the race detector, `TestBothSidesRaceBesideBulk` kept the connector behind for good. Its tablets work on during a fault, so each slow `resync` made the next one longer.
**Wrong guess:** that the time went to the checks. A CPU profile showed an idle test, and one stack a second showed that it waited for these, which are all the product's:

| Cause | Now |
|---|---|
| To find the photos below 2,500 orders, PostgreSQL chose a merge join. For its order it walked the steps' index, and compared each step with every key. The statement that ends such a cursor was running in more samples than all others together | `enable_mergejoin` is off for the connector's own statements |
| Ten waiting updates of the same 6,000 orders were published ten times, each with 11,000 steps | A key waits once. Its part is read only when all the transactions that count on it are visible |
| Each page of a copy gave bulk a turn, even a page of thirty photos. That table was truncated again before its copy had ended, and verdicts wait for all copies | They take turns by rows |

The restore of PostgreSQL had not ended after 148 s, and then took 62. The whole test took 401 s, on a machine whose load was about 80. The three were not measured apart.
Its twin on one connection took 950 s at a load of 120 to 240, on the same 22 cores.
In the other races a third of the time went to `resync`, whose replay made a round trip and a read of the cluster for each request. It now takes up to 50 at once, and reads no verdict that [a turn note](bugs/replay-passes-unpublished-verdicts.md) tells.
Another third went to the test's own reading of every verdict three times after each fault. It reads each once.

## The first copy

One connection did everything in turn. For each of 200,000 rows, by `pg_stat_statements` and a profile:

| Step | µs |
|---|--:|
| Read the row for its first audience, with ten `to_json` | 11.5 |
| Find it again for the second, which does not get it | 5.8 |
| Look up its placements, and insert one | 1.4 and 5.0 |
| Make its record | 7 |
| Pack and compress it, on a second core | 7 |
| The connector's collector, on any core | 9 |
| Three nodes | 36 to 40 |

So the one chain took 31 µs, which allows 32,000 rows a second on any number of cores. A first `init` and `resync` apply no requests while they copy, so four of those connections now read pages ahead. A copy beside running work still reads on one.

Such a page may be older than what the session has read since, for a change in the stream. Those rows are read again. **It must be all that the session has read, and not what it has sent:** a row that has just become hidden, and has no placement yet, sends nothing.

| `FirstCopy` of 600,000 rows on seven cores | Before | After |
|---|---|---|
| Rows a second | 32,200, 33,300 | 41,600, 42,100 |
| The connector's peak, in MiB | 111, 124 | 237, 245 |

**Wrong guess:** that the cluster's path for imports was the limit. By a profile of blocking, the session waited for the cluster for 0.4 s of 8.5. Its one connection was busy for 60% of the time, mostly with placements.
So in a type's first copy the readers now insert those, for the rows that have none. Any other row is read again by the session, and a lock keeps the two from inserting the same.

| `FirstCopy` of 600,000 rows on eight cores, beside an overloaded machine | Rows a second, each run |
|---|---|
| The session inserts | 71,800, 71,100, 68,700, 67,600, 51,200, 32,500 |
| **The readers insert** | 83,700, 78,300, 73,000 |
| And the session waits only until a page is packed, not for its receipts, once 24 MiB wait for the sender | 84,500, 28,900, 25,100. Not kept |

The runs below 60,000 fell in five minutes in which tasks waited for the shared disk about a third of the time. The second row has no run from then. With a million rows on ten cores, the first two gave 73,300 and 84,000.

**The mark is missed.** A row costs 72 µs of CPU: 28 in the three nodes, 22 in PostgreSQL and 22 in the connector. So eight cores allow 111,000, and the best run used six.
The session then waited for a third of the time for those 24 MiB, which hold three pages: each waits 60 ms for the witnesses, and is then packed for 33 ms, one at a time. Packing beside the witnesses' write is the next step.

## A changed configuration

| Option | |
|---|---|
| Put the type's definition in its fingerprint | The fingerprint covers every column that any section names of a table, so a new field of the orders would copy their steps. A narrower one would copy everything at the upgrade |
| **`init` plans the stored configuration too, and compares each type's definition** | Chosen. The earlier plan is made second, so a migration between the two costs a copy and hides none |
| Leave the copy to the running connector, and have `init` wait | It needs a second way for when none runs, or it ends |
| **`init` does the connector's whole work while it copies** | Chosen. It costs two changes of hands. An interrupted one leaves the rest to the connector. Unlike that, it waits for a shard that is unavailable |

Two things depended on the sections' numbers, which a new section shifts. A record's stamp could have come to equal that of another audience, and now counts only its own type's sections. Deferred parents have those numbers in their names, so their types are copied.

## Failover slots

From PostgreSQL 17 a standby can keep a copy of the slot. The witnesses already tell if the standby lacks a batch.
But it may have the WAL up to the slot's position, and lack the connector's later commit that made that position safe: a row that was deferred, a type that is due for a copy, or the change that made a row need no record. That loss would have been silent.
So the slot now moves only behind a counted batch, even an empty one, which costs a write of the witnesses where there was only a commit. With a synchronous standby nothing is lost, and no command is needed.

## A least version of the app

| Option | |
|---|---|
| The node refuses an old app once it has uploaded | It cannot know when that is: calls wait for each other, files follow, and a request needs its verdict downloaded |
| **The node only tells the version, and the library fails a sync at its end** | Chosen. No work can be stranded. A library of 0.6.0 is not told, and nothing is enforced |

The trial also asked for a published map of renamed fields, so that a new app shows the old one's waiting edits. [The guide](../docs/releases.md) needs none: the new app uses the old name for as long as a record has it.

## Open

- Many transactions of under a few hundred rows each are not bulk, and a dispatch waits for a backlog of them. So it does for deferred rows.
- A request that changes thousands of rows is bulk, and its verdict waits its turn there.
