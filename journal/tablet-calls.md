# Every call of the library, at size

`BenchmarkEveryCall`, in `client` and in `sdk/conformance`, grows one size at a time: to a million records, 10,000 needs, or 10,000 queued edits and files.
Figures are from single runs on an encrypted store, on a machine whose load was two or three times its cores. Only large differences mean anything.

| Call | At | Before, ms | After, ms |
|---|---|--:|--:|
| A value or a range of an indexed field, with the region | A million records | 670, 760 | 0.2, 0.3 |
| The first ten by that field, or by place | | 1,760, 1,410 | 1.1, 0.2 |
| `place LIKE` | | 790 | 0.3 |
| An id without its region | | 5,980 | 0.07 |
| The records that are pending, or have a problem | | 4,710, 1,600 | 0.2, 0.2 |
| A join on id | 10,000 records; after, also a million | 19 | 0.4 |
| `Ready` | 10,000 needs | 2.9 | 0.001 |
| `SetNeeds` | 10,000 queued | 2,930 | 1.7 |
| `Status` | | 139 | 33 |

## Queries

| Option | Result |
|---|---|
| `ANALYZE` | Not tried. Its samples keep values that may be purged later, it goes stale, and it holds the writer |
| Fixed statistics: a table is large, and a value is rare | **Chosen,** but alone it failed. SQLite then took `status = 'open'` for ten rows, and preferred it to an id or a place |
| Count a value's first entries when there is a choice, and add `likelihood` or `+` | **Chosen.** It costs up to 1 ms at a million records |
| An `id` without a type, for joins | `id = 17` would stop matching. The store adds `field IN (+id, id + 0)` instead, which the app's condition implies |
| A place as a range of keys | `LIKE` ignores case, so its range would be most of the table |
| An index of places, built for the first query that needs it | **Chosen.** That query waits for the build, and other apps' downloads pay nothing |

Hints are added only to terms that AND joins, in shapes that `sqltext` knows, and only after SQLite has accepted the app's own text. Of 2,329 random queries, 705 got a hint, and none a different answer.

## A sync's CPU

The data is 50,675 public sample records (32 MB) in 12 groups. A reconnect is 30 edits up and 1,000 down, in a new process. Each figure is the median CPU time, as a share of 0.4.0's in alternating runs. Each row includes those above.

| Change | Runs | First sync | Reconnect |
|---|--:|--:|--:|
| A large group's digest from its changes; the encrypted log written and read in whole blocks | 7 | 0.75 | 0.48 |
| The log keeps its size between checkpoints | 7 | 0.71 | 0.53 |
| Statements of 64 rows across chunks, most of which hold fewer | 7 | 0.65 | 0.44 |
| All, measured again | 9 | 0.60 | 0.51 |

The first row's changes were timed only together. The digest cannot help a first sync, whose writes fell from 193 to 95 MB and reads from 205 to 49. A reconnect's reads fell from 53 to 10 MB. The second row is within the noise.
In the last run a first sync took 841 to 1,045 ms against 1,375 to 1,595, and a reconnect 69 to 117 ms against 186 to 214. The goals were 750 and 70 ms where 0.4.0 took 1,112 and 179, or 0.67 and 0.39. So the reconnect misses its goal.
About 60% of it is now reading, encrypting and twice writing the 1,200 pages that it changes.

**A trade.** A sync used to read each changed group back, which found damage that checksums miss. For a group of over 256 records the daily check now does that, a group at a time, and for unchanged groups too.

**A wrong guess.** Fuller statements made a first sync with two indexes on fields slower than 0.4.0's, with 712 MB written, since SQLite journals a statement of several rows that calls a function. Such a store now inserts row by row: 111 MB, and 0.72 of the CPU.

## What still grows faster than its result

- With 10,000 queued: `Status` counts the queue (33 ms), `RemoveFile` of an unsent file reads it and every record that names a file (60 ms), and `state = 'pending' LIMIT 10` lists all of them first (30 ms). Counts kept by triggers would make SQLite journal every statement of the queue.
- A search looks into each block of its index: 3 to 6 ms at a million records. One for a common word ranks every match.
- A sync sends every need (25 ms for 10,000), and opening a store reads them (40 ms).
- `DropIndex` is one transaction, so an edit waits for it.
