# A live tablet's edit shows in neither region just after another's move

**Found by** an independent tester (a model).

**How it showed.** Under `Live`, 33 of 42 edits that raced a move were missing from reads for some milliseconds. After a cut sync they stayed hidden until the next.

**Cause.** A `moved` receipt hid the old row, and so did the old region's table. Either could come before the new region's.

**Fix.** The old row stays, with its edits, until the new one has come or the sync has ended. Once its table has lost it, it is a departed row. This finishes [an earlier attempt](../waiting-edits.md#rows-in-transit), with two changes:
the row goes in the commit that brings the new one, for all its edits at once, and it no longer goes when its edits end or are withdrawn.

**Tried.** Keeping such rows outside the needs too left a stale one in view for good (seeds 47, 1485 and 1882).

**Cost.** One query for each edited record of a group that commits, and one for each round of `Live`. A commit that removes an edited row runs twice. The record can show in both regions until the tablet has heard of the move.

**Test.** `TestAnEditStaysInViewWhileItsRecordMoves`, and two stories.

## Records without a row, and rows from before a restore

An independent tester (a model) found these with stories of one record, many moves, and syncs that are cut at their first receipt or table.

| Reads showed | Cause | Fix |
|---|---|---|
| No record, for an edit behind the tablet's own saved move, when others moved it on before its row had come | There was no row to keep in transit | The record as it was saved becomes that row, at the `moved` receipt or at the table that lacks it (`asSaved`) |
| Likewise when others moved it back to the source | The row from before the move passed for its arrival | It does not |
| After a restore, no record, or a waiting call without the saved one beneath it | Edits were brought together only on rows of the present epoch | Also while all rows are from one earlier epoch |
| After a restore, a saved call's append without its add | The add was doubted on a row that was older than its receipt | The receipt's position is compared |

One more broke only the invariant: a pending move's record was not stored again after the edits beneath it had settled.

**Wrong guess.** That making the row as the table comes would do. 4 of 200 such stories still failed, since the receipt usually comes first.

**Left.** While a record has rows from before and after a restore, its edits are not brought together.

**Tests.** The stories `edit-behind-saved-move-*`, `edit-sent-back-by-restore-stays-in-view`, `restore-keeps-saved-edit-on-row-between` and `move-behind-followed-edit-is-stored-as-shown`.
