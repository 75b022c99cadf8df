# Export, the feed, import and a backup's size

A review of 0.6.0 timed a million rows of 32 columns on five nodes: export as CSV 82 s, the feed 57 s, import 38 s, and a backup of 779 MB.
The marks are 12 s, 16 s, 16 s and 150 MB.

Everything here is on 200,000 rows, drawn from the Boston work orders with new ids, in five regions, on five nodes with five copies. **A million rows were not run again.**
The machine had 32 cores and a load of 70 to 220, so wall times say little, and CPU times vary by a fifth.

Old and new took turns, three times each. No mark is shown to be met.

| | Before | After |
|---|--:|--:|
| Export as CSV: the command's CPU-s | 29.0, 29.0, 26.1 | 14.4, 16.4, 16.0 |
| Wall, s | 40, 29, 31 | 19, 11, 8 |
| Feed: the command's CPU-s | 9.6, 8.9, 8.9 | 5.2, 4.9, 5.4 |
| The servers' | 14.7, 11.2, 9.7 | 9.5, 8.3, 9.3 |
| Wall, s | 50, 26, 19 | 22, 16, 17 |
| Import: the command's CPU-s | 13.0, 13.1, 11.9 | 8.3, 9.9, 10.8 |
| The servers' | 50, 51, 51 | 48, 51, 48 |
| Wall, s | 29, 29, 27 | 39, 39, 22 |
| Backup: MB | 163, 159, 160 | 32.6, 32.8, 32.8 |
| The command's CPU-s | 1.2, 1.3, 1.3 | 3.8, 4.1, 4.5 |
| Wall, s | 6.4, 4.0, 3.2 | 5.2, 6.1, 6.6 |

The import's two slow runs were beside a build. That they were slow for that reason was not checked on a quiet machine.

`go test ./internal/bulk/importer -run xxx -bench 'Commands$' -benchtime 1x` does the same with made-up rows of 21 columns, which were not profiled.
One run gave these CPU-µs a row, for the command and the servers: import 42 and 176, export 65 and 27 (with the import's last compactions, probably), and the feed 18 and 29.
Their values repeat less, and a row takes 272 bytes of a backup.

## Export

| Change | Gain, one run on one cluster | Why it cost so much |
|---|--:|---|
| `flat.FormOf` | 26.1 to 17.2 CPU-s, with the next | A field's column was learnt by spelling its cell, with a JSON parser's check: for the header, for the stamp and for the row |
| Batches on several cores | 31 to 10 s of wall time, with the last | One core did all but the download |
| `geo.hasForeignSign`, and no regular expression for an id of digits | 17.2 to 16.0 CPU-s | Every date and address was unquoted and tried as a coordinate |

The file is byte for byte what it was. GeoJSON gains from the first and the last, but still has one core.

What stands in the way: the records go through a tablet's store. Inserting them took 4.2 of 15.7 CPU-s in a profile, on one core for each table, and the two walks 1.5 s on one core.
For a million rows the walks alone are 7 s of the 12. Decoding the chunks took only 0.7 s, so an export that kept the chunks as they arrive, and decoded them on all cores, could meet the mark.
It would need a `device.Store` of its own.

## The feed

The command made a line for people even under `--json`, wrote each change with a system call, and asked for pages of 1,000 only once it had printed the last.
Now it asks for 10,000, or 4 MiB, and reads one page ahead. The three were not timed apart, and the changes printed are the same. A consumer that is killed sees more of them again, since it commits by the page.

What stands in the way: a page is made in steps that follow each other, and a shard with a long backlog fills a page alone. Of the servers' 6.3 CPU-s:

| Step | CPU-s |
|---|--:|
| Reading the log | 1.5 |
| Encoding it for the node that asked, and decoding it there, also if that is the same node | 1.8 |
| Encoding the reply | 1.2 |

That is 22 µs a change, and the client decodes for 6 more before it has the cursor. The mark allows 16. Not built: passing changes between nodes as finished JSON, which would save most of the last two rows,
and sending the cursor in a header.

## Import

The search for a joined file's header folded every cell into a new string. That was 2.1 of the command's 11.4 CPU-s, and half of its reader, which has one core and reads the file twice.

What stands in the way is the servers, with 41 CPU-s, which nothing here has changed:

| Part | CPU-s |
|---|--:|
| Compacting groups, on each of five replicas | 11.7 |
| Decoding and deciding uploads | 8.0 |
| Applying | 4.2 |
| Filling key filters again as the keys double | 3.7 |
| Regrouping | 2.5 |

A million rows in 16 s on eight cores allow 128 µs a row in all, and the servers alone took 205. Compacting on one replica, and sending its chunks to the others, is the largest saving in sight.

## A backup's size

A row took 810 bytes. Its imprint has 18 for each field: a hash of the name, a hash of the value, and flags. Names repeat in every row and most values in many, so
[the earlier finding](backup.md#measurements) that compression saves a sixth does not hold for imported rows of many columns.

| One shard of 32.7 MB, three runs | MB | CPU-s |
|---|--:|--:|
| zstd, fastest | 8.8 | 0.15 to 0.26 |
| **Default** | 6.5 | 0.30 to 0.50 |
| Better | 5.6 | 1.03 to 1.13 |

The default makes a million rows about 164 MB, and misses the mark. The better level would meet it, at three times the CPU, which would make a backup slower than `pg_dump`.
The command compresses, so that the nodes do no more work. The manifest says which shards are compressed, and its checksums are of the files as they lie. A node decompresses what a restore sends it.
The backup of a cluster that has not finished its upgrade stays plain, so that the release it runs can restore it.

Not done: continuous backups' bases are still plain, and so are snapshots between nodes. An imprint that names its columns once for each table would shrink those too, but is a new format of the store.
