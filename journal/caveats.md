# The manual's caveats, read as bugs

**Problem.** The manual of 0.2.0 warned of about fifteen wrong results, losses and leaks under default settings. Each was ranked by harm, reproduced through a client, and then fixed or found to be inherent.
Times are from a shared 32-core machine at a load of 25 to 35, so compare only those that were taken side by side.

## Deleted records that came back

An import, and a 0.1.0 tablet's move, both revived a deleted record, because nothing remembered a delete.

| Option | Verdict |
|---|---|
| Keep the id's row of location, marked as deleted | No extra lookup, but the id is then on disk for ever. Not built |
| Search the log | It lasts a week, and files are older. Not built |
| **A tombstone under eight bytes of the id's SHA-256** | One small row for each delete, and no read. Only imports and failed two-step moves look for it, and a table without any costs them one seek |

An id with few possibilities can be guessed from its hash. Deletes before 0.3.0 left nothing, so an import still revives those that it does not remember.

**The two-step move.** [The store's review](store-review.md) had left its copy in place, since someone who sees both may delete the original as the spare one. But whoever cancels an order seldom looks in another region, and was told that it is gone.
The server now deletes the copy and keeps its values as a conflict, so neither reading loses anything. That also lets it take back a copy that has been edited, which used to leave two records. A row makes it happen once, or a late retry would delete a record that the office had made again.

A wrong guess: a missing original needs no tombstone, since a move of today's kind fails then too. After a restore, two tablets that moved a record there and back can return in the wrong order. Each then takes the only record for a copy, and none is left.
So the copy goes only if there is a tombstone, or if the cluster has never been restored. A released tablet that never returns after its put still leaves two records: that put looks like any create.

## Rows that change region

Such a row cannot be told from one of a file whose ids start afresh in each region.

| Option | Verdict |
|---|---|
| Always move the record | Destroys a district's records when the next district's file is loaded. Not built |
| Move it if the row resembles it | `1,north,open` resembles `1,south,open`. Not built |
| An index of ids across regions | A second shard's commit for every create, for the sake of imports. Not built |
| **Search for the ids that are new to their region, and reject a row that finds one unless `--ids` says which is meant** | Chosen. A file that lists both records, or an id that two regions have, needs no flag |

A record's imprint now travels with any move. Without that, the row's own region column would be a conflict in the new region.

500,000 rows with random ids in 500 regions, on one node; seconds and the server's CPU-s, one or two runs each:

| Import | No search | First version | Ids sorted once, and hashed only if needed | And three searches at a time |
|---|--:|--:|--:|--:|
| The first, which never searches | 3.2, 18 | 3.4, 18 | 3.7, 21 | 3.8, 19 |
| Again, with 1% of new rows | 2.9, 14 | 7.5, 18 | 6.6, 20 | 4.5, 21 |
| Ten new rows | 0.4, 0.1 | 1.0, 0.2 | 0.5, 0.2 | 0.5, 0.2 |
| 200,000 new rows | 1.7, 9 | 8.8, 41 | 4.9, 22 | 3.5, 23 |

That is the price of the default, and `--ids per-region` avoids it. Moving 5,000 records took 9 s.

## A restore without the old nodes' files

| Option | Verdict |
|---|---|
| Always refuse | Safe, but the flag to go on would be in every runbook for the disaster in which no disk is left, and the stolen tablet would be back |
| Void all tokens | Locks out a fleet that is offline, and does nothing for an identity provider's |
| **Log each withdrawal beside the operator's profile too, replay that, and refuse where it is missing or evidently incomplete** | Chosen |

It misses a change that was made from another folder after the backup, if no earlier revocation shows that there is such a folder. Nothing that survives knows of that change.

## A record between two groups

| Option | Verdict |
|---|---|
| Keep showing a removed record until the other groups catch up | A delete looks the same on the wire, so the app would see a group of mixed versions |
| Commit each table as a whole | Every part is written twice, and a poor link shows nothing until the end |
| **Try each part, roll back one that removes a record, and commit those together at the table's end** | A part without removals costs what it did, and nothing is downloaded twice |

Writing the test showed a second case, in a sync that *completed*: after a reconnect it leaves settled groups alone, and a record may have gone to one. It now asks once more. Asking until all are level might never end on a link that keeps dropping.
Joint commits stop at 2 MiB, since edits wait for them and a full disk must still make progress.

## Authors

An edit waited 250 ms for the app's token, and then went to the last user. Waiting longer would freeze the screen. It is now saved without an author, is sent under no token, and gets the user that the call names when it returns.
A file had the same fault and a worse one: after an error it went under whoever synced next.

## Ids that outlived their records

Imprints, redirects and a move's verdicts had the id in their keys, and a redirect kept its id from ever being used again. A tablet's new record would even follow it to another region.

| Option | Verdict |
|---|---|
| Hash those keys from the start | Imports lose their order of ids, and every create needs a second lookup |
| A delete tells the regions that the record came from | A lookup for each delete, a protocol between shards, and nothing for past deletes |
| **Follow a redirect when a create meets it, and sweep all three twice in each retention period** | Covers old data. A create costs one more lookup, before the decider |

A 0.2.0 leader would take a swept record's row for a new one, so this waits for format 3 of the cluster.
Two traces stay. A boundary between groups is the shortest text between two keys, and moving it makes tablets download. A writer's last receipt names the records of its conflicts, since a retry must get the same one.

## Memory

100 readers of one 3 MiB record, with `--memory 256MiB`, by id, in a list, in a group and in the feed. Each line adds to those above it, and has 48 to 168 runs.

| Change | Highest peak, MiB |
|---|--:|
| None | 312 |
| A page is charged 4 MiB in place of 2 | 278 |
| Near the heap's limit, a large reply waits for a collection | 282 |
| Reads that only learn a record's size take turns, and replies are copied less | 260 |
| Pages count double while replies are large | 219 |
| Less one saving of copies: local replies are encoded as between nodes again | **230** |

Fewer copies alone gained nothing (273): the heap fills to its limit anyway, and the peak is what is allocated during one collection. The last line's 11 MiB were not worth [the trick](../bench/experiments/office-local-reply.patch).

Records of 1 MiB under slow, frozen and cut-off nodes passed `--memory 512MiB` once in 30 nodes' runs, at 515. The collector's trace showed the same cause, up to 110 MB allocated during one mark. A node of that size now leaves 160 MiB beside its heap, in place of 96, and 27 runs peaked at 382 to 470.
That takes 64 MiB from its caches and garbage, and changes nothing under 308 MiB or over about 1.2 GiB. Its cost in CPU was not measured.

## Inherent

| Caveat | Why no design does better |
|---|---|
| A write-only token learns whether an id exists, and whether a rule passed | Its writer must be told that an edit did not apply, or the edit vanishes. Hiding it for creates would let them overwrite others' records |
| A shared tablet's users read one copy | The app holds the file and its key, and only the server knows what a role may read. Hiding tables until a user has synced would leave the next shift without work when there is no link. A store for each user separates them |
| A deleted value stays in an unresolved conflict, a tablet's problems and its edits kept for a restore | Each is the only copy of someone's work, and a restore may undo the delete. Removing them takes an order to erase, which does not exist yet |
| A new reader can read removed values in the log | The log is shared by all readers, and a new consumer of the feed starts from it. `grouplog trim` removes them |
| A file that is older than a record's last 32 changed rows can undo an edit | Remembering every row costs 1.5 kB a record each year if a column has the export's date. Distrusting all rows past 32 would then make a conflict of every order |
| An add that is made during a `Sync` and sent by a clone shows twice until the next | Holding the record back would hide others' changes on every tablet that has no clone. Under `Live` the edit leaves at once, so there it is held back |
| A machine that is restored with its memory defeats the mark file | It holds nothing that differs from the original |
