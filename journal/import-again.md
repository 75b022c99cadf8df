# Importing a file again

An import replaced each record, so running yesterday's file again undid the day's edits, with status 0. The importer cannot tell a changed file from a changed record
unless something remembers what the last import wrote.

## Where to remember

| Option | Why not, or what it costs |
|---|---|
| The importer keeps the last file | Lost with the laptop, and wrong after a restore or when two people import. |
| Each field says who wrote it | Every tablet's edit and download pays. |
| One hash for each record | 8 bytes, but one edited field then blocks the file's changes to all the others. |
| The last row's values, on the server | Doubles the data, and keeps deleted values for ever. |
| **A fingerprint for each field, in a row that only imports touch** | Chosen. |

Only the last was built. A fingerprint is 40 bits of name and value, and 7 of the name alone. With 32 bits, one import that changes a few fields of 60 million records
would miss a change a few times in a hundred; with 40, about once in 6,000. The name's bits tell a field that a tablet removed from one that is new in the file.
When they collide, the result is a needless conflict, never an overwrite. Fingerprints are not salted, so that equal values compress. A value with few possibilities can therefore be guessed from a server's disk.

200,000 rows drawn from the Boston work orders (34 columns, 100 regions), into one node on a shared machine at a load of 80 to 90. Single runs. The new column also has the new codec and store.

| Server CPU-s | Release 0.1.0 | Now |
|---|--:|--:|
| First import | 9.2 | 14.6 |
| The same file | 10.3 | 9.2 |
| One column changed in every row | 9.2 | 15.3 |

In a profile of the first import, evaluating rows was 6% and training the tables' first models 12%. The fingerprints took about 110 bytes of disk a record.
The first merge used three maps for each row and was 29% of the third line's profile; sorted lists took that line from 17.0 to 15.3.

## A wrong guess: the last row is enough

A plain three-way merge passed its tests. Then an older test happened to import a file, edit on a tablet, import an export, and import the first file again, and the edit was gone:
the export had made the tablet's value look like an import's. Any file that has caught up with a tablet does the same.

Never replacing a value that another writer set would be safe, but a system of record that takes in "done" and later says "closed" would then meet a conflict on every order.
So a fingerprint says whether the import wrote the value or only agreed with it, and a record remembers the hashes of its last 32 rows. A new row may replace a value that was agreed with; a row that comes again may not.
An exported row that equals its record is not remembered at all. A property test plays random imports and edits against that rule.

## A second wrong guess: one memory serves all files

Release 0.3.0 merged an export against the nightly file's last row, and then remembered the export as that row. So a technician's values passed for an import's, and the next nightly file replaced them.
Release 0.4.0 has these rules in place of the short fingerprints and the 32 rows above:

- **An export brings its own ancestor,** in `_exported`, and is another writer to every file. The server remembers only which of its edits have applied, so that a second run does not repeat them.
- **A value counts as written only if an import changed it.** Agreeing is not writing, with `--overwrite` or without.
- **Each field remembers all its earlier values:** 32 in a list, and then in a Bloom filter of 257 bytes, which errs only towards a conflict. An agreed value is replaced only by one that is new for that field. That needs no window, and also knows an old file with a mended cell.
- **Names and values have 64 bits each,** of the canonical spelling.
- **The region is such a field,** whose earlier values are the regions that the record has left. An import marks its own moves.

The price is 18 bytes for each field in place of 6, before compression; 16 characters for each field in an export; and a conflict where a system of record takes in "done" and later says "open" again, which cannot be told from an old file.
100,000 generated rows of 34 columns took one node 6.7 CPU-s to load, 9.3 to load again and 11.2 with a column changed; 0.3.0 took 4.4, 5.9 and 8.6. Those are single runs on a shared machine at a load of 50 to 70. Disk was not measured.
A cluster's identity in `_exported` would tell a foreign export from an old one, but exports of equal records would then differ, so it was left out.

What 0.3.0 remembered cannot be checked. Distrusting all of it would make every change of the first night a conflict, and send people to `--overwrite`. So only the first row after the upgrade is doubted:
it removes nothing, replaces no agreed value, and changes nothing if some of its differences lead back to an earlier row. One case remains that looks like an honest file: an overwritten export, followed by a row
that has changed the very cell which the export corrected. Importing the last nightly file once more after the upgrade settles that.

Release 0.5.0 doubts more, and lets the operator end the doubts with [a baseline](bugs/upgrade-freezes-imported-fields.md).

The Bloom filter makes needless conflicts: by its formula, for one new value in 1,000 after 100 values, and one in 15 after 365. That takes a field which files change nightly, another writer has set, and the file has caught up with.
An exact list would grow for ever and be rewritten at each change, and forgetting would let old files undo edits again. So the filter stays.

An old file that was never imported, with a value that no imported row had, still cannot be told from a new one.

## Records from before the memory

Where such a record differs from its row, nobody can say who changed it. The record stands, the row's values become a conflict, and the status is 1. Values that are equal count as agreed.
A record that was deleted before any import remembered it comes back: telling it from a new row would need a tombstone for every delete, and there are none for the past.

## Accents

The importer composed accents and no other interface did, so a tablet that asked for a district as the file spelled it got nothing. Composing everywhere would strand stored names that are not composed,
and an offline tablet cannot ask which spelling exists. Refusing such names would reject released tablets' edits. So a name is its bytes, and the importer alone looks for a composed twin, because that is where it used to put the row.

## A CSV reader of our own

`encoding/csv` turns CRLF inside a quoted cell into LF, and builds a whole row before a caller can look at it: a line of 30 MiB of commas took 3 GB. The replacement is one `bufio.SplitFunc`, tested against the library's writer.
71 variants of a CSV sample, and 90 of JSON ones, found no silent misread.
