# Indexes and search on the tablet

Field apps need indexes on several fields, full-text search and records by location. Pending edits must show in them, a build must not block edits, and a purged value must leave the file.

## Building an index while edits go on

In 0.4.0 `Index` was one `CREATE INDEX` under the writer's lock. In the bindings it also held up every read that was started after it.

| Option | Result |
|---|---|
| Interrupt the build for each edit, and start again | Not tried: it starves under `Live` |
| Fill a `WITHOUT ROWID` table, which has an index's layout, and rename it | Cannot work: its key takes no NULL, and a missing field is NULL |
| A full side table with an index, kept by triggers | Not tried. Either the table or its index is written in random order, so each step rewrites most of one |
| Pass sorted rows through a table that is emptied after each step, and then redefine its index | **Chosen.** The sort runs on a reader, and each page is written once |

On a busy machine, an index of a million encrypted records takes 10 to 14 s, and one of their 16 million words 31 s. The slowest edit meanwhile took 54 to 140 ms.
It had taken 900 ms while the reader kept its snapshot to the end, probably because the whole index was then copied out of the log at once. The sorted rows now go through a temporary table.

It edits `sqlite_schema`, which SQLite documents but does not check. The first version swapped region and type in the entries. Every query in the tests still gave the right rows, and only `PRAGMA integrity_check` and a later update showed it. The test now runs that check after a build amid commits and rollbacks.

## Words and locations

| Option | Why not, or why |
|---|---|
| FTS5 and R*Tree | Judged by reading. They are 1.1 MB of Go beside SQLite's 4.6, for a browser build that is over its budget. A repair copies tables row by row, and knows no virtual table. FTS5 keeps starts of words in its segment index, which a delete does not rewrite |
| A row for each word and record | Judged by arithmetic: a group of 2,000 records would write a page for each of its distinct words |
| An inverted index, cut into blocks of rowids | **Chosen.** A download writes only its own block, and a location is one more sort of term. The price is a look-up for each block: 245 for a word in a million records |

Folding accents takes `x/text/unicode/norm`. It adds 13 kB to a WebAssembly program under Brotli, since `net/http` holds the same tables.

Both sorts of index follow writes through SQLite's pre-update hook, and not through triggers, which would make SQLite journal each statement. The hook is off while there is nothing to follow.

The rank leaves out how rare a word is. Every result has all the words, and counting a common word's records would cost what skipping blocks saves.

A location is a point, so a long cable is found by its middle, as an import places it. Finding every line that crosses a box would need terms for cells of several sizes.

## Deleted values that stayed in the file

The test that a purge leaves no word failed, although every row was gone and `secure_delete` is on. As SQLite balances a b-tree, it leaves copies of the moved rows in the unused middle of the old page. A later delete overwrites only the row itself.
Indexes show it most, since their pages mix regions. The library now zeroes that gap as each page is written to the file (`dbfile/scrub.go`).
