# Photos never left a tablet that was always busy with something else

**Found by** a model testing 0.4.0 at real size (the first two), and by reading the code for the same mistake (the others).

**Cause.** Files came last, behind work that had no end.

| Behind | How it showed | Fix |
|---|---|---|
| `Live` being up to date at the instant of a look | With four edits a second on a 0.4 s round trip, a 20 kB photo had not left after 12 s. A shard that is down did the same | Records get a head start: 1 s, or 30 s while over 64 kB of them are on their way. The photo takes 2.1 s, against 1.0 s with no edits |
| The daily check of the store | Twenty syncs shorter than the check all failed, and sent no photo. Every kill made the check due | It runs after the files, resumes, and cannot fail a sync by running out of time |
| Each sync of records, which paused transfers | An app whose syncs overlap never sent a file | A transfer that a sync has held up gets a turn of 15 s, or as long as the pause, in which it shares the link |
| The search for files that no record names | By reading: it may scan every record before the first upload | It runs beside the uploads. After them, a long backlog would have kept deleted photos on the device |

**A check that resumes.** `PRAGMA quick_check` keeps no progress. The options:

- *One table at a time.* Nearly all of a store is one table.
- *Rows in ranges of keys.* An index on a field could resume only from a user's value, which may not lie outside the encrypted file. Nor does it read the list of free pages.
- *Let it run on in the background.* `Suspend` and a kill end it, and those are what follows a short sync.
- *Read the pages in order, and check their sums.* Chosen. The cursor is one number, in `STORE-checked`.

Two kinds of page need more. The file's copy may be torn or missing while the log has a newer one, so a bad page counts only after a complete checkpoint.
A page of zeros passes its checksum, so the pointer map is asked: a free one is fine, one of a b-tree is damage, and one of a long value leaves the verdict to the old check of the rows, which is then repeated until it ends.
Otherwise `quick_check` still runs, since it alone finds a sound page in the wrong place, but gets one try in each round.
On a file of 1.1 GB with a warm cache, in one run on a busy machine, the pages took 0.56 s and `quick_check` 0.82 s; with a key, 1.2 s and 1.5 s. The pages replace the second pass over the rows, which now runs only on a doubt.

The stamp is now written after each piece and each sync, not only by `Close`. So a kill no longer makes the check due: the first sync after one read 53.5 MB of a 20.8 MB store, and now under 0.1 MB.

**Not fixed.** A prefetch still scans its table before its first download. An unencrypted store with a whole page of zeros inside a value uses up the rest of each short sync until one is long enough for the rows; its files go first, and the sync succeeds.

**Tests.** `TestLiveSendsPhotosThoughEditsNeverStop`, `TestPhotoLeavesThoughSyncsOfRecordsNeverStop` and `TestShortSyncsSendTheirPhotosAndTakeTheCheckFurther` fail on 0.4.0. The first can pass there by luck, when a look falls between two requests; `TestRecordsGetOnlyAHeadStartOnFiles` has the rule itself.
