# Open forms

**The problem.** An edit's merge base was whatever the store held at `Apply`. A download between the app's read and its save therefore counted as seen, and [was undone with no conflict](bugs/open-form-destroys-downloads.md).
An app that follows 0.6.0's manual tells the library nothing about its forms. It redraws lists behind them, has second tabs, and keeps drafts across restarts. It has to be safe as it is.

## Options

Only the last was built. The others were ruled out on paper, each by an input that it gets wrong.

| Option | State | Why not |
|---|---|---|
| The edit names its record, and nothing else | None | Exact, but old apps go on losing work. It is half of what was built |
| The base is the last version that a read returned | A version for each record read | A list that is redrawn behind the form makes the download count as seen again. `Query` returns no records to note |
| The base is the first version that a read returned | The same, on disk | Reads must write, which fails on a full disk. A put from a later read that sets a field back is dropped in silence |
| Hold downloads back while a form may be open | A second copy | Nothing says when a form closes, and reads would be stale |
| Note what downloads replace, and no reads | A past for each changed record | Every record has once been missing, so every first put would conflict, even in an app that reads only after its first sync |
| Note what downloads replace only if it was read | Less than the next | A read can begin between that test and the commit. Closing the gap makes reads wait for downloads |
| **Note what downloads replace, and the moments of the first and last read** | A past for each changed record, and two numbers for each record or table read | Chosen |

Downloads write anyway, and know exactly what they replace. Reads only update a map in memory. The two meet at `Apply`, so neither waits for the other.

## How it works

- A *moment* counts downloads. A record's *past* lists the fingerprints that were replaced, with their moments. The store's own edits reset a field's past, so their download causes no conflict. A first sync writes one row for each group.
- Any value whose lifetime meets the span of the reads may be the form's. If there is one and the app has read nothing later, the edit is merged exactly, as with `From`.
- The queue needed no new column. A value that the author may not have seen becomes a placeholder in the edit's base, which carries its fingerprint. Drafts, withdrawals and restores then work as before.
- Reads are saved at a close, and the first reads after each download. After a kill, all that was shown since then counts as read.

## Decisions

- **A put that holds an old value, when the app has also read the new one.** It may be a stale form, or a value that was set back on purpose. Sending it with a conflict keeps both, but takes the hazard off the record in the common case. So the record keeps its value, and a local `kept_server` problem holds the put's.
- **A put of a record that came after a list had lacked it** may be a create. Taking it for an edit if it repeats some of the record's values would spare most apps a conflict on each first put. But two crews that fill in the same checklist repeat most values, and would lose the rest. The library does not guess, and `From` removes the conflict.
- **Resolving a problem counts as seeing what it was about,** and only that. If it cleared the record's past, an app that dismisses problems and saves its form again would lose the hazard at the second save. If it cleared nothing, a delete could never apply.
- **A put of a record that has gone follows no move unless it names the record.** At first it did, and a deliberate create then emptied the moved record.
- **A put counts as a read,** since the form that created a record may stay open.
- **A version has each field's name and fingerprint,** about 25 characters a field. A hash of the record would be shorter, but would need the store to remember it, and so not be exact at the bound, or in another store.

## Bounds

| What | Bound | Past it |
|---|---|---|
| A field's earlier values | 8 | The oldest become unknown, so an edit of the field conflicts |
| A record's events | 256 | Likewise for all its fields |
| Records that are held | One past each | |
| Removed records | 10,000 | A Bloom filter of 2^24 bits. By calculation it takes a create for a stale form once in 7,000 after 100,000 removals, and once in 80 after a million |
| Records whose reads are kept apart | 4,096 | A read counts for its table |

## Cost

`BenchmarkTablet` with 100,000 records of 500 bytes, on five cores of a busy machine. The code before and after took turns, three times each.

| | Before | After |
|---|---|---|
| First sync | 1.19, 1.20, 1.30 s | 1.18, 1.21, 1.25 s |
| `Get` | 161, 198, 203 µs | 143, 197, 222 µs |
| `Select` of 100 records | 1.18, 1.22, 1.25 ms | 1.44, 1.52, 1.57 ms |
| An edit | 1.25, 1.49, 1.67 ms | 1.37, 1.63, 2.19 ms |
| A sync of one change | 6.6, 7.2, 7.7 ms | 6.3, 7.8, 8.1 ms |
| A sync of 1,000 changes | 50, 53, 54 ms | 81, 85, 106 ms |

A first sync and a `Get` are within the noise, and an edit nearly so. Each record that a read returns costs 3 µs for its version. Each record that a download changes costs about 33 µs, to read it again and write its past. That has not been tuned.
`sqlstore` has grown by 610 lines, and the package `versions` has 948.

**Remembering what leaves with a need** was measured by another developer: the tablet's CPU time with 20,000 records that the app has read, old and new in turn, on a machine whose load was about 180.

| | e4627a7c | After |
|---|---|---|
| Dropping the need, ms | 515, 418, 357 | 622, 754, 561 |
| A patch, ms | 1.95, 1.68, 2.39 | 2.00, 2.81, 1.89 |

So a drop takes about half as long again, or 10 µs more a record. A patch's change is within that noise. `BenchmarkTablet` has both cases.

## Wrong guesses

- That a kill could count everything as read since the opening. Apps are killed all the time, so each record of the first sync conflicted. The stories found it at once.
- That an own edit is known by the copy alone. An own move, an own change of place across groups, and a restore that takes own edits away each looked like a rival's change.

## What it cannot know

- What 0.6.0 downloaded behind a draft before the upgrade. Doubting every field of every record would make each first edit conflict. All that an upgraded store holds counts as read.
- Whether a value that one user of a shared tablet types was meant to replace another's. [The later fixes](bugs/form-outlasts-its-record.md) have that, with dropped needs and reused ids.
