# Requests through a migration

Steady work held under faults, but a DBA's ordinary day did not. A changed type booked a quarter of an hour as 0. A column that was renamed for five seconds refused work for good. And the status said "0 s behind" while requests queued for a minute.

## A session remembers the schema

PL/pgSQL compiles a function once for each session, with the types that `%TYPE` and the names of domains stood for then. It plans each statement once too, and a new overload of a function does not make it plan again. Settings from `ALTER DATABASE` reach only new sessions.
Nothing short of a new session forgets all that: `DISCARD PLANS` keeps the compiled function.

| When to take a new session | |
|---|---|
| For each request | Always right, and several times a request's cost |
| When an event trigger says so | It takes a superuser, and puts our code into the customer's migration |
| After an error, such as 42804 | The worst case has no error |
| When the catalog's statistics move | They come a second or more late, and temporary tables move them too |
| When a fingerprint of the catalog differs, before each run of requests | It misses a migration that commits within a run. That is no rare race: requests wait for the migration's lock, and go on the moment it commits |
| The same fingerprint inside each request | Exact, but its cost grows with the catalog. See below |
| **Inside a request only if PostgreSQL has invalidated a plan, and its part about names before each run** | Chosen |

A plan that holds a `regclass` constant is invalidated when that table changes, though it takes no lock on it. So one statement names every table, as the argument of an immutable function that returns the time. Its value changes only when it is planned again, and only then is the fingerprint taken.
The check comes after the customer's function, when the request holds its locks. If the schema has changed, the request is undone, and runs on a new session.
If that session finds the schema as it was, the function has changed it itself, and the next run is not checked. Nor is the eleventh.

**Two wrong guesses.** At first the second run was never checked, but a migration has several steps, and the request can meet the next. And the fingerprint covered the columns' types.
A session that had compiled the function between a migration and its undoing then found nothing changed, and booked 0 again. It now covers the versions of the catalog's rows.

To take the fingerprint in the immutable function itself would be shorter. But that may see an older snapshot, and the plan would keep its answer for good. To reconnect on any invalidation would need no fingerprint, but `ANALYZE` and a function's own `TRUNCATE` invalidate too.

A type, a function or a setting that changes with no table is noticed at the next run: the next page of the feed, or 50 requests of a backlog.
Each decider checks its own session, so more of them need nothing shared.

| Tables of 15 columns | The whole fingerprint, ms | Its part about names, ms | The check in a request, ms | A new session, ms |
|--:|--:|--:|--:|--:|
| 200 | 2 to 5 | 0.7 to 2 | 0.3 | 17 to 23 |
| 2,000 | 17 to 24 | 2 to 3 | 0.2 to 0.4 | 39 to 51 |
| 20,000 | 140 to 380 | 15 to 21 | 0.2 to 0.5 | 140 to 340 |

Those are a few round trips each, on PostgreSQL 15 and a busy machine, before the change to rows' versions. The whole fingerprint was first taken before each run, which these figures ruled out. It is still taken after any table's `ANALYZE`.

`BenchmarkRequests` with one node, 20,000 rows and three cores of a busy machine, run alternately: 0.6.0 applied 1,280, 1,115 and 1,132 requests a second, and this design 1,126, 1,107 and 1,074.

## Which errors wait

Every lasting error was a refusal, a bug in the function too. Now an error that comes of the schema waits: the classes 42, 3F and 0A, and 55000.

The SQLSTATE alone cannot draw that line. 42501 is a missing grant, a row that row security forbids, and the code that many functions raise on purpose. 42601 is an `INSERT` that no longer fits its table, and also a bad `tsquery`.

| To tell them apart | |
|---|---|
| The message | It is translated |
| `GET STACKED DIAGNOSTICS` | It does not say where the error was raised |
| **Raise it again, and let the connector read the routine's name and the position** | Chosen. Such a request takes two calls, and its error is in PostgreSQL's log |

Should PostgreSQL rename those routines, the requests would wait, nothing would be lost, and a test would fail.

A tablet's own data can cause such an error, if the function builds SQL from the names of fields. That holds up only that tablet, until the function raises an error of its own.
A broken function can have every tablet waiting. To try each ten times a second would fill PostgreSQL's log, so a cause that recurs rests for a second, and its tablets take turns. Each such try has a new session, in case the fingerprint has missed something.

## The age of the oldest request

The gauge covered only `grouplog.waiting`, and was set once a round. Now the deciders note *when* their oldest request came to the cluster, and the age is worked out when it is read. So it grows while they are stuck. If the feed cannot be read, it counts from that failure.
A separate reader of the feed from the stored cursor was weighed. That cursor moves only at the end of a backlog, so it would name a request that was decided long ago.

A report's `lag_seconds` is the greater of the rows' age and the requests'. Nodes of 0.6.0 refuse a report with unknown members, so the two ages and the causes are sent once the cluster says that it takes them.

## The office runs a request again

| Option | |
|---|---|
| Clear the refusal in `grouplog.request` | Tablets list a problem again when its verdict changes, and a restore would bring the refusal back |
| A command that calls the function | The cluster would not know of it, so a restored database would lose it. The JSON interface has no way to PostgreSQL |
| Put every refusal on the office's list | Most are ordinary conflicts that their users settle, and each would need dismissing |
| **A new request that repeats the parts of the old one** | Chosen. A review [does that already](postgres-outcomes.md#a-request-that-is-made-again), so order, replay and counting once come with it |

The node copies the request's record under the next id of its series, with the clerk's name in a field that no tablet may set. Format 3 of the schema has a column for it.
The copy notes no references to files. With the office's rights they would all count, and a request that names a hidden file by its hash would open it.

**Left:** a user who retries an add with another amount makes a new part, and the tablet does not say that it replaces the old one. The office's try then counts beside it.
