# Finishing syncs that are all cut short

## The problem

A new `Sync` must hold every write before it (P6), and a group whose log is gone could be brought up to date only by a whole snapshot. So if the log was trimmed between two cut syncs, the second spent its bytes on what the first had fetched, and [none completed](bugs/cut-short-syncs-never-finish.md).

## Options

| Option | Why not, or why |
|---|---|
| Fetch the missing groups first | Done already. It gives the app every record, but no sync completes |
| Complete at the position that an earlier call was told of | It breaks P6 |
| Keep the log for such a tablet | It needs a cursor for each device, and undoes the trim (P9) |
| Send the records whose revision is later than the tablet's position | It cannot name the deleted ones, whose ids leave with the log. Listing all keys instead is a large share of a snapshot of small records |
| Digests of buckets, by the hash of the id | They cannot describe the first half of a snapshot, which is what a tablet has if its group is larger than one sync |
| **Digests of spans of keys, and a snapshot without the spans that match** | Chosen. It also serves across splits and merges, and the server keeps nothing |

**Who asks.** Summaries in every request would have each tablet read its whole copy. Dropping the connection at the sight of a snapshot wastes the bytes in flight, on the links that can least afford it. So the tablet only offers, and the server asks, at the cost of one request.

**For whom.** A thinned snapshot takes two scans of its group for one device, where other snapshots are shared. So a tablet offers only the ranges that have had a snapshot since it last completed a sync. A fleet that returns after a trim offers nothing.

**On the tablet** nothing new is applied. It stages its own records of the omitted spans ahead of the bytes that arrive, which is an ordinary snapshot, checked by the group's digest. If that is cut, its whole chunks make the next summary.

## Results

`TestSyncsThatAreAllCutShortCompleteAcrossTrims`, one run. Between two syncs each table has a put and a delete, and the log is trimmed.

| Data | Bytes in a sync, TLS included | The sync that completes |
|---|--:|--:|
| 4 tables of 90 kB | 200,000 | 2 |
| 40 tables of 4 kB | 70,000 | 4 |
| One group of 300 kB, with or without splits; or three records of 120 kB | 50,000 | 9 to 11 |

## Wrong guesses

- That whole chunks were enough to keep. A record that is larger than a sync is never whole. So a summary names the chunk that it has begun, and the server sends that one first.
- That any trim would test it. One without a purge spares a begun snapshot, so four of the seven cases passed without the fix.
- That a count of completed syncs in each group would save the write that clears the marks. Two tablets with the same records then had different groups, which two tests forbid.

## What no design removes

- A sync must carry the records that have changed since the last, here with their fine spans. A summary has at most 1,024, so those grow if a large group has hundreds of scattered changes. A link that never does can complete nothing without breaking P6.
- Releases to 0.4.0 make no offer, and all that the server has of a trimmed group is a snapshot. Release 0.3.0 also cannot bring a table to one position. If a record has changed groups, the server can only take it to the head, which may outrun its link, or let it complete without the record, which breaks P5.
  Both lie in those releases' own code, lose nothing, and end when the app is upgraded.

A second model, which wrote none of this, checked both claims.

- **The first holds for the changed records, and not for their spans,** which are this design's own cost. It gave the test's group of 300 kB 40 scattered changes between two syncs, which is 12 kB of records, with 50,000 bytes to a sync.
  With the trims none of 40 syncs completed, and without them the 13th did, in both of two runs. A span there has 2 kB. That led to the second summary, below.
- **The second is confirmed,** by reading. Such a tablet tells the server only its versions, and the log that led from them is gone. Its sync ends in an error and loses nothing, so a refusal would gain nothing. The changelog has the step.

## Scattered changes

| Option | Why not, or why |
|---|---|
| A short hash of every record | Two bytes would match falsely about once in 200 such syncs, which costs a repair. Four are 4% of a group of small records, in every sync |
| Only the records whose revisions are later than the span's latest | Deletes would still cost their spans, and the server cannot check the rest without the old values |
| **A second summary, with finer spans where the first differs** | Chosen. It costs one request, which the server asks for only if it may spare 4 kB. The server still keeps nothing |

| Between two syncs | Bytes in a sync | The sync that completes, with one summary | With two |
|---|--:|--:|--:|
| 40 changes in a group of 300 kB | 50,000 | None of 20 | 12 |
| The same, with splits and merges | 50,000 | 17 | 12 |
| 20 in each of three tables of 150 kB | 70,000 | None of 20 | 9 |
