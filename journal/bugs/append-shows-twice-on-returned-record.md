# A live tablet showed its append twice, or not at all, on a record that had just moved

**Found by** a model that checked a record of tablets' reads under load, with 186 moves. An independent tester (a model) later scripted the missing append, as `saved-edit-leaves-returned-record`.

**How it showed.** Twice in 1,355 reads an append showed twice, for under a second. Once an own append was missing for 0.3 s. The server applied each append once.

## Twice

**Cause.** The edit had followed its record and been saved there. Until that region's table came, it was laid on the row in its first region, whatever that row's position. But the record had come back with the edit in it.

**Fix.** A record's positions rise with each move, so a row holds a saved edit exactly if its group has reached the receipt's position, in any region.

**Tried.** 48 stories with one held or cut sync showed nothing. It takes two cuts, so that the second region's table never comes.

## Not at all

A live tablet that appends while the office moves its record every 20 to 200 ms lacked an append in 8 of the first 11 runs, mostly within seconds. None showed one twice.
So did 21 of 400 stories that have only appends, moves and held syncs.

| Cause | Fix |
|---|---|
| Each edit chose a row by the regions that it knew itself. A saved one looked only where it had been saved, and a receipt hid the last row of a record that had come back | If no row shows all of a record's edits, `sqlstore/reunite.go` puts them on one |
| A saved edit settled once any row held it, though waiting ones still lay on an older row | It stays until that row has gone |
| A row from an earlier stay in a region passed for the record's arrival there | Their positions are compared |
| A sync ended without a record that had come back after its table had been fetched | It fetches the type's tables again |

**Tried.** A rule for each of the first cases passed 800 stories, and still failed most live runs. Taking all edits to the latest row took them off the row that they were made on, which the model rejects.
Fetching again under `Live` too kept a record outside the needs from being followed, in `TestAWaitingEditFollowsItsRecordFromPlaceToPlaceUnderLive`. Why was not traced: its table comes there anyway.

The fix at first showed a retry twice if that had counted already. Its receipt can come from a region that the record has left, so its position tells nothing (`counted-retry-is-saved-where-record-has-left`).

**Left.** Edits are not brought together behind the tablet's own create, delete or move, nor if they are older than a restore. See [`waiting-moves-misshown`](waiting-moves-misshown.md).

**Cost.** A record with edits in several regions reads one setting, and may be worked out once more. A sync makes one more round if an edited record has left and come back meanwhile.

**Tests.** The story `append-shows-once-on-returned-record`. The model now demands at each step that appends stay in view, in `saved-append-stays-*`, `append*-stay*`, `append-joins-saved-ones-on-later-row` and `sync-fetches-record-that-has-come-back`.
