# Requests to PostgreSQL

[Published rows](postgres-rows.md) are read-only, so a technician's edit travels as a request, which the customer's SQL function applies. The connector's half is built and tested with plain puts.
The library's half is not, so no configuration file can turn requests on: `mapping.Mapping.Requests` has no TOML name.

## The records

`internal/format/request` has the formats.

| Record | Table | Id, place | Fields |
|---|---|---|---|
| Request | `HOME/_request`, which tablets write and do not read | Random; the stream and the number | `format`, `author`, `stream`, `number`, `made`, `app_version`, `after`, `edits`, `key` |
| Verdict | `HOME/_verdict` | A hash of the sender and that id; the sender | `sealed`: empty, or PostgreSQL's SQLSTATE and message |
| A published row | | | Also `_requests`: by sender, the highest number that has been applied to it |

A *stream* is one author's requests from one tablet to one region. Its *sender* is a hash of those three, so nobody can mark rows in another's name. The home region does not depend on any assignment, so neither a reassignment nor the end of a loan refuses a request.
The function is `(id text, author text, made timestamptz, app_version text, edits jsonb)`, and refuses by raising an error. The connector reads only each edit's `type` and `id`.

## Who wrote it

Only the feed names a record's author, and the feed is trimmed after days, or reset by a restore. But a restored PostgreSQL must get weeks of requests again.

| Option | |
|---|---|
| A consumer that holds the log | At most 30 days, and not past a shard's size limit or a restore |
| The connector copies each request, with its author, to a second table | Two more writes for each, and a request that it has not yet read still has no author |
| **The request names its author, and a rule holds that to the token** | Chosen. A request's record is whole, so a lost cursor costs only a listing. The same rule forbids changing or deleting one |

## Exactly once, in order

A request's effect, its row in `grouplog.request`, its marks and the feed's cursor commit together. That row is never deleted, so a replay at any time gets the first verdict. The table is also the history of who asked what.
A region's feed is in order, and a listing sorts by stream and number. Between tablets, a listing loses the order of arrival.

Fifty requests share a transaction, each in a subtransaction, which stays below the 64 that slow every snapshot. Deferred constraints are checked after each, or they would fail all fifty.
Deadlocks, lock timeouts, lack of resources and a missing function are tried again. Every other error is a refusal, a bug in the function too: to wait would let one request stop a fleet, and the tablet keeps what was refused.
An error's detail is dropped, since "Failing row contains" shows the phone number.

## Who reads a verdict

A table for each author would be 100,000 tables, and an identity provider's roles cannot name the user in a scope. So verdicts share a table, and each is sealed with a key that came in its request.
Neighbours can tell that a sender has a verdict, and by its length that it is a refusal. The nonce follows from the content, so that `check` and `resync` can treat verdicts as ordinary rows.

## Does this row include my request?

The row and the verdict are in different tables, and either can reach the tablet first. The overlay must count the request once throughout.

| Option | |
|---|---|
| The verdict has the row's version or position | If the row comes first, the tablet cannot tell, and must keep showing an old copy until the verdict comes |
| The row lists the requests' ids | Exact, but it grows with every request |
| **The row has the highest number of each sender** | Chosen. It is read in the same snapshot as the values, needs no column of the customer's, and follows the row to any region |

The race test checks on every download, through restores of both sides, that an order's hours are exactly those of the requests that its marks name.
Verdicts are sent only after the rows before them have been acknowledged, and `resync` applies lost requests before it copies.

## Retention

`Keep` after its verdict, a request's record is deleted, and its verdict and marks leave. It must exceed both 21 days and the age of the oldest backup of PostgreSQL that may be restored; 35 days would be a sound default.

## What the library must do

1. **`Request(edits...)`** queues one ordinary put with `Overwrite`, since a token that cannot read may state no condition. In the same transaction it stores the request in a table of its own. The queue gains no state.
   Each edit is `{op, region, type, id, fields, seen}`, where `seen` has the values that the user saw. `app_version` and `made` are fixed then. `after` names the stream's open requests that created one of its records.
2. **Streams.** A store starts a new one for each author and home region, and whenever it changes its writer, as a clone does. It sends to a new home only once the old stream's verdicts are in. It needs the place `Sender` of `_verdict` while it has open requests.
3. **The overlay.** Show an open request on a record of its type and id, in whichever region, unless the record's `_requests[sender]` is at least its number. Hide that field from the app.
4. **Closing.** On a refusal, drop the request, and make a problem with its edits and the message. On success, drop it when each of its records has shown the mark, or is absent after a sync of its table that began after the verdict came. Note a mark once seen, so that a created row which then leaves does not come back.
5. **No verdict.** If a request was saved longer ago than the retention, put it again. It gets its first verdict and its marks back. Until then its row may include it without a mark, so do not show it.
6. **A restored PostgreSQL** may give a request another verdict, after the tablet has dropped it. To report that, keep keys as long as saved edits.
7. **The author** must be the token's `user`, which under `--user-claim` is not its subject. The tablet can learn that only from the server, so `Hello` needs a field for it.

Needs from the office can be a published type, such as a table of assignments with a place for each user. The library would follow one record of it.

## Open

- The file needs `[requests]`, `check` a count of waiting requests, and the alerts their age.
- A request that waits for a lock holds up those of other tablets. Skipping its stream would need a cursor that can lag.
- One that runs for 30 s twice is refused. That has no test.
- The connector may read every table. So a request that names a file's hash, and a function that copies it to a row, give its author that file without the bytes having been shown.
- A reference to a file counts only while the request's record, or the last region's, is known to the servers. A row that is first published long after its request has expired was not tried.
