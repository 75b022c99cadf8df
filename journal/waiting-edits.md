# Showing edits that wait

## The problem

An edit that is sent gets a receipt, which says where its record is and at which position it applied. One that waits, mostly for its author on a shared tablet, gets none, and reads had to guess both.
[Random stories](stories.md) had 33 failures of reads. Shrunk, about a third took a redirect for the record's whereabouts, and three hid an add on a clone. [The others](bugs/waiting-edits-misshown.md) were small, or were wrong drafts or faults of the model.

## Which record

| Option | Why not, or why |
|---|---|
| Give each life of a record a number, which an edit remembers | The first idea. But the server applies an edit to whatever has the id in the edit's own region, so the number would not say where it lands. Every record of every download would carry it |
| Queue the edit for the region that the record has gone to | Tried [earlier](queue-redesign.md#records-that-others-move): it doubles adds on clones |
| **Ask the server where the edit would end up, from the region that it was made for** | Chosen. It follows the redirects as it does for an upload, so a delete or a restore ends the trail for both. Each answer replaces the last |

A sync asks before its tables, and again only if they change a row with the id. So a tablet with a waiting edit makes no further request while nothing happens to that record, also under `Live`.
An edit notes one other region. When the record moves on from there, the answer is kept back until that table has come. Otherwise a cut sync would show the old row without the edit.

An answer and the tables are of different moments, and either can be the older.

| Option | Why not, or why |
|---|---|
| Lay the edit on every row with its id | Needs no answer at all, but shows it on other records that have the id |
| Stamp each answer with positions, to compare with the rows' | Exact also for a cut sync, but an edit would keep a list of regions and ranges. Not built |
| **Go on until they agree: a new answer fetches the type's tables again, and is then asked for once more** | Chosen. It stores nothing, and costs requests only in a sync that finds a move |

After a restore the copy may have a record twice: an old row that holds a lost edit, and a restored one that lacks it. The edit is laid on the second, and the first is `pending` too.

## Whether the copy holds an add

No value tells. If the author saw 10 and added 5, a download of 20 may come from the other copy's add and a patch, or from the patch alone. The watermark differs only by a hash of an upload that this store has never seen.

| Option | Why not, or why |
|---|---|
| Always show the adds made since the store was opened | It mends the script, and not the same story with a reopening in it. On the command line, every add is from an earlier opening |
| Park every inherited add once another copy has used the chain | Safe, and shorter. But an add that would have got the other copy's receipt becomes a problem, which existing tests forbid |
| Seal the absent author's calls, and probe for them | They could no longer be withdrawn, and a call that waits has no final draft |
| The watermark keeps the time of its latest add | It fails as soon as both copies make adds |
| A row on the server for each add | Exact, but it grows for good |
| **The watermark lists the adds of its unreleased uploads, with their positions. Beyond that list, park** | Chosen |

Parking then costs next to nothing: a store whose receipts another copy has released parks its inherited edits anyway, when their author returns. It now parks the adds among them sooner, and also those of that type in the author's other regions, which may have followed a record there.
An add that was made since the opening is parked only if the server has the [guard](../internal/tablet/device/DESIGN.md#copies-of-a-store) of a copy that was made while the store was open.

The list takes about 5 bytes in a watermark and 13 for each add, by the encoding. It is dropped at 256 adds. A sync that sends all its adds from a type's only needed region does not ask for it.

The old guess, to lay an add only on the value that its author saw, is left for a sealed add whose probe gets no answer and of which the list says nothing.

## The tail

Of 23 more stories that failed on reads, 21 were the library's fault. Four of those were wrong drafts, which would have reached the server.
In the other two the model demanded an edit where it had followed its record before a restore. One was listed as a known issue, but its tablet had not synced since a second restore. Played on without that restore, the edit ends as `deleted`, so reads were right.
The model also missed that a put which takes over a failed edit's field replaces a sum, where the two values happened to be equal.

Of 26,000 fresh stories, three then failed on reads. One was the library's and one the model's. Seed 5692 is open: behind a delete that fails after a restore, a create that was made in another region replaces the record's fields, and the model wants it to merge. The manual can be read either way.

## Rows in transit

This was the bug `edit-hidden-after-move`, [since fixed](bugs/edit-hidden-after-move.md). A `moved` receipt hides the record's old row, and so does the old region's table. Either can come before the new region's.
Of 60 edits under `Live` that raced a move, about 50 showed in neither region for a moment, and two showed the new row alone, without the edit. No edit was lost.

| Option | Result |
|---|---|
| Refuse a commit that removes an edited row until the sync has asked where the record is | The new row no longer showed alone without the edit, but 49 of 60 still showed nowhere: the receipt is the usual cause |
| Show the edit's base in the new region | Not built. Reads would show a record that the region never had |
| Keep the old row, as a departed one, until the new one has come, or the edit or the sync has ended | No unsaved edit left the view between the regions. It was left as a patch, and finished later |

If edits prefer the new row as soon as it is there, one record's edits can be split between the two rows: 25 of 33,500 stories failed, against 15 of 29,000 without the patch. Seeds 0 to 1,999 did not show that.
If they stay on the old row, as in the patch, `TestACutSyncShowsAWaitingEditOnItsMovedRecord` fails, rightly. The next thing to try is to drop the old row, for all its edits at once, when the new one has come.
Withdrawing the edit also drops that row outside a sync, which the model rejects (seeds 1010501, 1016428, 1113263, 1213364). Seeds 1110702 and 1115450 fail only with the patch too.

## The invariant

A waiting edit lies on exactly one shown record, unless its scope is lost. `sqlstore/invariant.go` checks that before each commit in the tests of `sqlstore`, `client` and the stories, for queues of up to 100 edits.
It works the overlay out afresh, and requires that the stored rows agree, that no row is pending without an edit, and that no edit lacks a row while one that was made on top of it has one. It adds no state.

| Option | Why not, or why |
|---|---|
| Leave it to the stories | They read between frames of a sync, and one frame can take several transactions. Four scripts that had always passed broke the invariant in between |
| `testing.Testing()` | It would also slow the simulator and the benchmarks, and link `testing` into apps |
| **A variable that tests set** | Chosen |

It does not tell whether a download was right to take a record's last row away. The stories' model judges that.

## Wrong guesses

- That a create need not be asked after, since a redirect from its region is another record's. The server sends it along all the same, and a lost put looked like one. Once it was located, its failure aborted the calls on that record, but only in the copy of a store that had asked.
- That asking again until the store has taken an answer would end. An edit behind a lost move takes none, and the sync spun. Seeds 0 to 5,999 had not shown that.
- That a copy of an earlier epoch holds an add if its position is past the add's. Positions of different epochs do not compare.
- That a call's time names it. One `Apply` makes a call for each region, all at one time. The mark is now of the time, type and id, and equal marks are matched in order.
- That a list without positions would do. A table says what it holds before its groups commit, so the add vanished in between.
- That a table's own region is enough to ask. An add whose receipt was lost showed twice, with no clone at all, once its record had moved and the old region was no longer needed. A story written for the purpose found that, and 60,000 random ones had not.
- That a waiting move should set its place on a row in its target. That row may be another record's.
- That only a copy sends this opening's guard. The store's own claim has the same number, so a claim without a receipt is probed for first.
- That these fixes would shorten the library. The guesses were short, and asking takes more lines.
