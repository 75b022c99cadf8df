# Reads show the wrong record while edits of one id wait in several regions

**Found by** the random stories.

**First fixes.** A delete of no record no longer follows a trail that an earlier delete will end (1008304). An edit stays on a row between two moves, and a lost move shows its own place (1109955).

**The model.** In 1208274 the library was right: the model laid a new record's delete on the deleted one. 1314023 was the same.

**The rest** was found by [checking the store's invariant](../waiting-edits.md#the-invariant), and by a record of reads under load. The fixes are in `sqlstore/viewof.go`.

| Reads showed | Now |
|---|---|
| A record without its earlier edits, which had heard of a move before the later ones (8006827) | An edit that finds no row joins the one that was made on top of it |
| A move's record in place of an edited one with its id | Both stay in view until the move is decided |
| An edit from another region on the record that the tablet had made after its own move (8030072) | It goes with the move |
| A lost edit on a stranger, where it had followed its record before a restore (8036653) | It stays where the server has found that record |
| One call on two rows (8037264) | A call's edits of an id lie together |
| An old row without its edit, once it was needed again (8043137) | A change of needs draws moved records again |

Two more were found later. An edit between the tablet's own moves went to a row that the next move replaced (9006267, `edit-between-own-moves-stays-with-them`). And a record vanished when a call was withdrawn on its way together with a dependent one (9000568, `withdrawn-premise-leaves-old-row`).

**The last four scripts,** and three seeds that broke the store's invariant.

| Story | Cause | Fix |
|---|---|---|
| `moves-beside-rivals` | A rival had made the same move. Ours still took the old row, which was only kept in view | It leaves the later row in its target |
| `move-behind-one-that-cannot-apply`, `moves-of-deleted-record` | A put on a pending move's record is frozen, and did not take over from an edit that failed beneath it | Such a put is `aborted` |
| `delete-lies-on-one-of-two-rows` | The model's: it let an edit lie on one of a moved record's two rows, but not a delete | |
| `parked-edit-leaves-row-of-other-region`, `new-edit-brings-waiting-ones-along`, `settled-create-leaves-append-in-view` | An edit that ended, was made or settled changed which row the others lie on, and that row was not drawn again | Every row of the record's history is |

**Rejected.** Refusing a second move or delete of an id before the first has its receipt. It would have ended three of the four, but forbids moving an order twice offline, and refuses a step in 41 of 331 kept scripts.
Aborting every frozen put behind a failed edit: that also aborted five kept scripts' puts, which apply rightly.

**Cost.** A record with an edit that finds no row is worked out twice. A change of needs reads the moved records that have unsaved edits.

**Tests.** `TestAMoveOntoAnEditedRowHidesNoEdit`, and the stories `blind-delete-stops-at-ended-trail`, `lost-move-shows-its-place`, `edit-joins-later-one-outside-needs`, `create-follows-own-move-past-new-record`, `lost-edit-avoids-stranger-where-it-had-followed`, `lost-edit-stays-on-departing-row`, `call-lies-on-one-row` and `old-row-is-needed-again`.
