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

**Open.** Each ends with the next outcomes, and the server is right. They were traced, and no fix was tried.

| Seed | Cause |
|---|---|
| 1207819, 1300455 | A put behind a move that cannot apply is frozen, or shown on the record as the move's author saw it. An earlier edit that fails is passed on only along the first of two moves |
| 9107421, 9017605 | Edits that have chosen different rows are [brought together](append-shows-twice-on-returned-record.md) only if none is a create, a delete or a move |

**Cost.** A record with an edit that finds no row is worked out twice. A change of needs reads the moved records that have unsaved edits.

**Tests.** `TestAMoveOntoAnEditedRowHidesNoEdit`, and the stories `blind-delete-stops-at-ended-trail`, `lost-move-shows-its-place`, `edit-joins-later-one-outside-needs`, `create-follows-own-move-past-new-record`, `lost-edit-avoids-stranger-where-it-had-followed`, `lost-edit-stays-on-departing-row`, `call-lies-on-one-row` and `old-row-is-needed-again`.
