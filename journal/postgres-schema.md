# Rows through a migration

Steady work held under faults, but a DBA's ordinary day did not. An independent tester (a model) swapped a column, replaced a function, reloaded a table, added a partition and held a lock.
Tablets then showed wrong values while `check` passed, or one table stopped all others, or the migration was rolled back. [The first design](postgres-rows.md) had three gaps:

1. A plan was whole or nothing, so the only answer to any trouble was to stop everything. That made it tempting to go on with a guess.
2. The lag counted only commits that had been read.
3. Reads waited for locks, on the one connection.

## A type that waits

There are two kinds, by whether the stream can still be understood.

| Kind | Examples | Meanwhile | Afterwards |
|---|---|---|---|
| A *trouble*: no plan can be made for the type | A swapped column, a missing key, an expression that is not immutable | It is not watched, and is stored as due for a copy before the slot moves | It is copied |
| A *stall*: PostgreSQL refuses a read, for no row's fault | A lock, a revoked grant, a function whose helper is gone | Its changed keys go to `grouplog.deferred` | Only those are published |

A trouble with a field holds up that type alone. One with a filter, a region or a join also holds up the rows below it.
An applied request's verdict waits with any type that it names. Otherwise the tablet would drop its own hours, and show the frozen value as `synced`.
A waiting type's keepers of files wait too. Without that they would count as withdrawn, and the cluster would delete the photos.

What to do with the changes of a locked table:

| Option | Why not |
|---|---|
| Copy the type afterwards | Any `ADD COLUMN` that holds its lock for a moment would cost a whole copy: about 20 minutes for 60 million rows |
| Keep the keys in memory, and confirm nothing | It needs a bound and a second way past that. A restart replays every table's changes |
| A connection and a stream for each table | A slot each, and a verdict must still follow rows of several tables |
| **`grouplog.deferred`**, which an unavailable shard already used | Chosen. It survives a crash, `check` already waits for it, and the schema needs no new format |

A locked child cannot even be searched for a changed parent's followers. So the parent's key is deferred, under a name for that pair of sections.

## A swap

When `hours` is renamed to `hours_old` and another column takes its name, the connector cannot know which is meant. 0.6.0 kept to the old one, since following the name had once published hidden rows. It then published a frozen value.
Both guesses are wrong for someone, so the type now waits. Dropping the old column, dropping the new one, or `init` ends the doubt. Each read checks the names under its lock, so no row gets through before the catalog is next polled.

## Locks

| Option | |
|---|---|
| Wait 400 ms and try again, as reads did | No deadlock, but every other table waits too |
| **`LOCK ... NOWAIT`**, and 50 ms for indexes and what functions lock | Chosen. A connector that never waits is in no cycle. `pg_locks` is asked before each new try, so a long lock is one line in PostgreSQL's log |

Three more things locked tables. Making a plan prepared statements on them, and now describes a row of typed NULLs. `ALTER PUBLICATION SET TABLE` locked all of them in turn, and now one is added at a time.
A copy listed all keys in one statement, whose lock could outlast a migration's `lock_timeout`. It now takes 512 blocks at a time, by `ctid`. A row that moves between ranges has been written, so the stream has it.
Paging by key was the obvious way, but `>` on an extension's type can resolve to another operator than the index's order, and would skip rows.

Those steps let copies take turns, and go on in the next session. That matters because any change of the catalog ends a session: a table that is reloaded every ten minutes would have kept an hour's copy from ever ending.

## What a record depends on

0.6.0 hashed the text of all immutable functions. That missed a function which had lost the word, a stable one below it, a view, two that exchanged names, and a cast to JSON.

| Option | |
|---|---|
| An event trigger | It needs a superuser, and runs inside the customer's migration |
| Hash every function and view | Each release of the requests' function would copy every type that calls any |
| **Follow names and `pg_depend` from the mapping, and hash each row's `xmin`** | Chosen. Bodies in text have no dependencies, so their words stand in. `xmin` also tells of a change that was undone between two looks, while rows were read under it |

A function that is made again with the same text now costs a copy. A needless copy is harmless, and a missed one is not.
Types that use the customer's functions or types, or whose replica identity has several columns, are copied once after the upgrade.

The stream knows columns by name. So under `REPLICA IDENTITY FULL`, a key that exchanged its name with another column had that column's values taken for keys. **Wrong guess:** that it was enough to put those names in the fingerprint. The random migrations exchanged them back before the next look, and left drift in two of four seeds. So the fingerprint has the `xmin` of those columns.

A publication that was narrowed and widened again between two looks left no trace but its row's `xmin`, so the fingerprint ends with that. The fingerprints of 0.6.0 are converted, which spares a copy at the upgrade.
A transaction that wrote while it was narrow is left out even if it commits later. So the copy waits for the table's open writers, as it does for a table that has just joined.

The check that an expression is immutable now runs for every plan, and not only in `init`. It adds a generated column to an empty table.
**Wrong guess:** that the index which `init` had built would do. From version 17, an index is built without the `search_path`, so a function that calls another by its bare name was refused. Only a run on 18 showed that.

A statement that a migration has broken can fail with a code that means bad data, as a renamed label in a filter does. Every changed row was then a bad row, and left the tablets. The statement is now tried with no rows before any row is blamed.

## The lag

It is the greatest of four ages: the oldest commit in hand, the oldest deferred row, the oldest type that waits or is being copied, and WAL that was seen but has not been streamed.
The last leaves out 1 MiB, since the start of a record can be flushed long before its end.

## A row that crews share

A record has one place in a region, and its id is its row's key.

| Option | |
|---|---|
| A copy at each crew's place | Each needs another id, which breaks `order.customer_id`, requests and marks |
| Move a crowded row to a common place by itself | It would leave both crews, whose needs name their own places |
| **A `place` for the related section** | Chosen. The district's crews all get those customers, which their tokens could read anyway |

The setting alone left the trap open: `init` took the old configuration, and `check` passed until a second crew's order took the customer away. Now the catalog tells beforehand: the parent's join columns have no unique index, and its place depends on more than those and the region's.

| For such a configuration | |
|---|---|
| Always refuse it | A connector that is at work could not be resynced after a failover until every app had other needs. And behind a table of assignments, one crew for each order may be the office's rule, which the case `second-crew-never-gets-shared-order` takes for granted |
| **`init` refuses a new or changed one if the parent is published, and all others get a note** | Chosen. The case `shared-customer-leaves-first-crew` so stops at `init` as it is written, and passes with a `place` |

That left the row going to the lowest of its places, so a second crew could take it from the first. It now stays where `grouplog.placement` has it while any parent gives that place, and `resync` learns the place from the cluster.
No tablet then loses a row that it should have. The second crew's copy is refused and named, like any row that cannot be published. Withdrawing the row from both crews would be as honest, and would help nobody.

## A function that reads a table

| Option | |
|---|---|
| Publish the table too, and copy the type when it changes | PostgreSQL would refuse its updates if it has no key, and a busy table means copies without end |
| Wait if the function's body names a table | A variable or a `%ROWTYPE` has that name too |
| **If it names one, ask after each read whether the session has locked it** | Chosen. Other types pay nothing. Extensions' tables are left out, since PostGIS reads its own |

## What it costs

The benchmarks of [the first design](postgres-rows.md#speed), before and after, alternately. Everything shared three cores, on a machine whose load was 20 to 55.

| Measure | Before | After |
|---|---|---|
| First copy, rows a second | 42,300, 44,900, 36,400 | 42,800, 37,700, 42,300 |
| One large transaction, rows a second | 54,400, 47,000, 57,500 | 47,500, 42,200, 50,600 |
| Commit to a live tablet, p50 in ms | 109, 109, 115 | 107, 111, 108 |
| The same, p99 | 184, 151, 161 | 148, 562, 148 |

The large transaction was 10 to 13% slower in each pair. The cause was not found: the nodes, which were the same program, also took more time for a row in those runs.
The look at the catalog, once a second, then took 7 ms for each table in a database of 2,000 tables. With a generic plan it takes 4.5 ms. The benchmarks were not run again after that.

## Open

- PostgreSQL refuses to update a published table that has no replica identity. The connector takes such a table out of the publication within seconds, which cannot help a single transaction that drops the key and updates. Setting `REPLICA IDENTITY FULL` everywhere would, at the price of more WAL for ever.
- Nothing tells of a falsely immutable function that reads the clock, a setting, its type's own tables, or a name that it builds at run time. `check` finds the drift.
- The age of a type's wait starts again with the process.
- A new partition still has its whole type copied.
