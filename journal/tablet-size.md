# A sync that costs what has changed

How does a tablet with 300,000 records and thousands of files sync without reading them?

In 0.4.0 each sync searched the whole table for references to files, read one record for each cached file, and listed the cache for each file that did not fit. Each upload listed the queue. A kill made the next sync check the whole store.

## What each change gained

Figures are the app's CPU time, on a busy machine, with one node on loopback. "Large" is an encrypted store of 300,000 records, 3,000 of them with a photo that is prefetched; its figures are medians of three or five syncs.

| Change | Measured | Before | After |
|---|---|--:|--:|
| An index of the records that name files, and a note of each whose references change | Large, nothing new | 2,150 ms | 5 ms |
| | Large, one new photo | 2,260 ms | 18 ms |
| | Large, first sync after a start | 2,270 ms | 16 ms |
| The same, and `Live` sleeps until the earliest retry | 35 idle seconds with a missing photo, 100,000 records | 2,450 ms (0.4.0) | under 10 ms |
| The cache keeps its total, evicts along an index, and remembers what did not fit | Nothing new, 1,200 files held and 1,200 left out | 2,500 ms | 3 ms |
| Each checkpoint renews the stamp that spares the check | Large, first sync after two starts that were killed | 500 ms, 297 MB read | 44 ms, 7.5 MB |
| The queue of files is listed when it changes | Each of 1,500 uploads | 17 ms (0.4.0) | 1.3 ms |
| Files of up to 32 KiB travel in up to six lanes | Round trips for 120 thumbnails | 124 (0.4.0) | 25 |

`BenchmarkPrefetch` in `client`, and the benchmarks of `attach`, have these sizes. The tests count SQLite's instructions, allocations, pages or requests.

## Finding the records that name files

| Option | Result |
|---|---|
| A partial index on `instr(body, …)` | **Failed.** Idle syncs were as fast, but a first sync of the large store went from 6.0 to 10.1 s, and read 3.2 GB in place of 0.8. The likely cause: a statement that calls a function may abort, so SQLite journals the pages of each insert of 64 rows in a temporary file |
| A partial index on a column that the writer sets | **Chosen:** 5.9 s and 0.8 GB. An upgrade sets it in small transactions that resume, since it may rewrite most pages |
| Triggers that keep a table of references | Not tried. They could miss no write, but would run for every row of a first sync |
| Skip the round unless the table has changed | Not enough: under `Live` it changes all the time |

The notes are in memory, so that no id outlasts its record on the disk. Only a mark is stored. The prefetch and the sweep keep theirs in the attachments' database, and go on after a start if it is still the store's. Marks start at a random number in each opening, because a power cut can take back the commits of one database and not the other's.
Whenever the notes are not enough, the round goes through the index. `TestCacheFollowsEveryKindOfChange` guards against a write that makes no note.

Lanes start after one file has gone through, and only for 16 files or more, since each costs a node a handshake. At the first fault they give way to one file at a time, which has all the logic of retries.

## What is left

- A round reads every record that names a file, though no other, when a cached file has lost its record, was evicted or must be, or a reference changes while wanted files do not fit. A table of references by hash would end that.
- So does the first round after a start, if references changed after the last round before it.
- The daily check still reads the store three times, in one `Sync` if that has the time. Its last pass cannot resume. `Live` starts it beside the first sync, not after. A kill within a checkpoint still sets it off.
- `FileUses` reads the queue of edits: before one of the device's own files is evicted, and while a cached file has no record. Each `Send` lists the files that wait for Wi-Fi.

[Every other call](tablet-calls.md) has an entry of its own.
